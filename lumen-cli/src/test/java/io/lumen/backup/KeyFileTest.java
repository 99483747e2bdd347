package io.lumen.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.SequencedSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyFileTest {
  private static SequencedSet<String> readKeys(String content) throws IOException {
    return KeyFile.readKeys(new ByteArrayInputStream(content.getBytes(UTF_8)), "keys.csv");
  }

  @ParameterizedTest
  @ValueSource(strings = {"9.90000E+17", "\"9,9E+17\"", "9,9E+17;;"})
  void rejectsARoundedKey(String line) {
    assertThatThrownBy(() -> readKeys("meter-1\r\n" + line + "\r\n"))
        .isInstanceOf(BackupException.class)
        .hasMessageContainingAll("keys.csv, line 2", "E+17", "rounded");
  }

  @Test
  void readsTextFormulas() throws IOException {
    assertThat(readKeys("=\"0042\"\n\"=\"\"0043\"\"\"\n=\"9.9E+17\"\n"))
        .containsExactly("0042", "0043", "9.9E+17");
  }
}
