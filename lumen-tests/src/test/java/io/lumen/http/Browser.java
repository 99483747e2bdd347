package io.lumen.http;

import static org.awaitility.Awaitility.await;

import com.sun.security.auth.module.UnixSystem;
import io.lumen.cluster.FreePorts;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium; {@code chromium} and {@code chromedriver} must be on the PATH. */
public final class Browser implements AutoCloseable {
  private static final Path SCREENSHOT_DIRECTORY = Path.of("target", "screenshots");
  private static final int WIDTH = 1_400;

  private final ChromeDriver driver;
  private int width = WIDTH;

  public Browser() {
    var options = new ChromeOptions().setBinary(findProgram("chromium"));
    options.setAcceptInsecureCerts(true);
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--hide-scrollbars",
        "--window-size=" + WIDTH + ",1000");
    if (new UnixSystem().getUid() == 0) {
      options.addArguments("--no-sandbox");
    }
    // By default, Selenium takes any unbound port, even that of a node which is about to start.
    var service =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(findProgram("chromedriver"))
            .usingPort(FreePorts.reserve(1));
    driver = new ChromeDriver(service.build(), options);
  }

  private static File findProgram(String name) {
    return Arrays.stream(Objects.requireNonNull(System.getenv("PATH")).split(":", -1))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException(name + " is not on the PATH"));
  }

  public void openPage(String url) {
    driver.get(url);
  }

  /** Returns the visible text of the first match. */
  String getText(String selector) {
    return String.valueOf(
        runScript(
            "const found = document.querySelector(arguments[0]);"
                + " return found?.checkVisibility() ? found.innerText : ''",
            selector));
  }

  long countElements(String selector) {
    return (Long) runScript("return document.querySelectorAll(arguments[0]).length", selector);
  }

  public void waitForText(String selector, String expectedPart) {
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> getText(selector), text -> text.contains(expectedPart));
  }

  void enterText(String selector, String text) {
    driver.findElement(By.cssSelector(selector)).sendKeys(text, Keys.ENTER);
  }

  /** Returns the script's result, which must not be null, after awaiting it if it is a promise. */
  Object runScript(String script, Object... arguments) {
    return Objects.requireNonNull(driver.executeScript(script, arguments));
  }

  void clickElement(String selector) {
    driver.findElement(By.cssSelector(selector)).click();
  }

  void setWidth(int pixels) {
    width = pixels;
    setViewportHeight(1_000);
  }

  /** A window cannot be as narrow as a phone, so this emulates the viewport. */
  private void setViewportHeight(long height) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
  }

  /** Saves the whole page as {@code target/screenshots/NAME.png}. */
  void saveScreenshot(String name) throws IOException {
    setViewportHeight((Long) runScript("return document.body.scrollHeight"));
    Path file = Files.createDirectories(SCREENSHOT_DIRECTORY).resolve(name + ".png");
    Files.write(file, driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
  }
}
