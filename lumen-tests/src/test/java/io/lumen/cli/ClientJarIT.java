package io.lumen.cli;

import static com.tngtech.archunit.core.domain.JavaModifier.PROTECTED;
import static com.tngtech.archunit.core.domain.JavaModifier.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMethod;
import com.tngtech.archunit.core.domain.properties.HasModifiers;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The content of the shaded client jar, which {@code lumen-client/pom.xml} defines. */
class ClientJarIT {
  private static final Path CHECKOUT = Path.of(System.getProperty("lumen.checkout"));
  private static final Pattern LIBRARY_CLASS =
      Pattern.compile(".*/io/lumen/internal/(io|com|org)/.*");

  private static JavaClasses classes;

  @BeforeAll
  static void importClasses() throws IOException {
    try (JarFile jar = openJar("")) {
      classes =
          new ClassFileImporter()
              .withImportOption(location -> !location.matches(LIBRARY_CLASS))
              .importJar(jar);
    }
  }

  @Test
  void hasNoClassOutsideItsOwnPackages() throws IOException {
    assertThat(listEntries(""))
        .filteredOn(name -> name.endsWith(".class"))
        .isNotEmpty()
        .allMatch(name -> name.startsWith("io/lumen/"));
  }

  @Test
  void exportsOnlyTypesOfTheManualWithSourcesAndJavadoc() throws IOException {
    List<JavaClass> exportedTypes =
        classes.stream()
            .filter(type -> type.isTopLevelClass() && isExported(type))
            .filter(type -> !type.getName().startsWith("io.lumen.internal."))
            .toList();
    List<String> paths =
        exportedTypes.stream().map(type -> type.getName().replace('.', '/')).toList();

    assertThat(paths).contains("io/lumen/client/LumenClient");
    assertThat(Files.readString(CHECKOUT.resolve("docs/clients/java.md")))
        .contains(exportedTypes.stream().map(type -> "`" + type.getSimpleName() + "`").toList());
    assertThat(listEntries("-sources"))
        .containsAll(paths.stream().map(path -> path + ".java").toList());
    assertThat(listEntries("-javadoc"))
        .containsAll(paths.stream().map(path -> path + ".html").toList());
  }

  @Test
  void exposesNoRelocatedTypeInTheCutoffApi() {
    for (String name : List.of("CutoffInfo", "CutoffInfo$State", "CutoffView")) {
      assertThat(classes.get("io.lumen.client." + name).getMethods())
          .filteredOn(ClientJarIT::isExported)
          .flatMap(JavaMethod::getAllInvolvedRawTypes)
          .isNotEmpty()
          .noneMatch(type -> type.getName().startsWith("io.lumen.internal."));
    }
  }

  /**
   * Relocation splits packages, and a package-private access across the split fails at run time.
   */
  @Test
  void usesNothingPackagePrivateOfAnotherPackage() {
    for (JavaClass origin : classes) {
      assertThat(origin.getAccessesFromSelf())
          .filteredOn(access -> isInOtherPackage(access.getTargetOwner(), origin))
          .allMatch(access -> isExported(access.getTargetOwner()))
          .allMatch(
              access ->
                  access.getTarget().resolveMember().map(ClientJarIT::isExported).orElse(true));
    }
  }

  /** The sink compiles against the classes before their relocation, but runs with this jar. */
  @Test
  void hasEveryClassThatTheKafkaSinkUses() {
    JavaClasses sinkClasses =
        new ClassFileImporter().importPath(CHECKOUT.resolve("lumen-kafka/target/classes"));

    assertThat(sinkClasses.stream().flatMap(type -> type.getDirectDependenciesFromSelf().stream()))
        .map(dependency -> dependency.getTargetClass().getName())
        .filteredOn(name -> name.startsWith("io.lumen.") && !sinkClasses.contain(name))
        .isNotEmpty()
        .allMatch(classes::contain);
  }

  private static boolean isInOtherPackage(JavaClass target, JavaClass origin) {
    return classes.contain(target.getName())
        && !target.getPackageName().equals(origin.getPackageName());
  }

  private static boolean isExported(HasModifiers element) {
    return element.getModifiers().contains(PUBLIC) || element.getModifiers().contains(PROTECTED);
  }

  private static List<String> listEntries(String suffix) throws IOException {
    try (JarFile jar = openJar(suffix)) {
      return jar.stream().map(JarEntry::getName).toList();
    }
  }

  private static JarFile openJar(String suffix) throws IOException {
    String name = "lumen-client-%s%s.jar".formatted(System.getProperty("lumen.version"), suffix);
    return new JarFile(CHECKOUT.resolve("lumen-client/target", name).toFile());
  }
}
