package io.lumen.backup;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The file formats of export and import. */
public enum FileFormat {
  CSV,
  JSONL;

  /** More than the longest cell: a largest value whose bytes all have a six-character escape. */
  static final int MAX_CELL_CHARS = 400_000;

  private static final StreamReadConstraints CONSTRAINTS =
      StreamReadConstraints.builder().maxStringLength(MAX_CELL_CHARS).build();

  static final CsvFactory CSV_FACTORY =
      CsvFactory.builder().streamReadConstraints(CONSTRAINTS).build();

  /** Python writes NaN and Infinity. They are harmless in a field that the import skips. */
  static final JsonFactory JSON_FACTORY =
      new JsonFactoryBuilder()
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .streamReadConstraints(CONSTRAINTS)
          .rootValueSeparator("")
          .build();

  /** Returns the format that the file name's extension stands for, or null. */
  public static @Nullable FileFormat findByExtension(String fileName) {
    String extension = fileName.substring(fileName.lastIndexOf('.') + 1);
    return switch (extension.toLowerCase(Locale.ROOT)) {
      case "csv", "tsv" -> CSV;
      case "jsonl", "ndjson" -> JSONL;
      default -> null;
    };
  }

  JsonGenerator createGenerator(OutputStream output) throws IOException {
    if (this == JSONL) {
      return JSON_FACTORY.createGenerator(output);
    }
    JsonGenerator generator = CSV_FACTORY.createGenerator(output);
    generator.setSchema(CsvSchema.emptySchema());
    return generator;
  }
}
