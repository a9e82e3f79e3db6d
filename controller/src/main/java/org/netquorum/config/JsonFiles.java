package org.netquorum.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Maps small JSON files with snake_case keys to records. A record validates its fields by throwing
 * {@link IllegalArgumentException} from its constructor.
 */
public final class JsonFiles {
  private static final int MAX_MEBIBYTES = 16;

  private static final ObjectMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS)
                  .enable(JsonReadFeature.ALLOW_TRAILING_COMMA)
                  .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .build())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
          .build();

  private JsonFiles() {}

  /** Reads one value of {@code type}; an unknown or repeated key is an error. */
  public static <T> T read(Path file, Class<T> type) throws IOException {
    byte[] content = InputFiles.read(file, MAX_MEBIBYTES);
    try (JsonParser keyParser = createParser(content);
        JsonParser parser = createParser(content)) {
      keyParser.nextToken();
      JsonKeys.requireKnownKeys(
          MAPPER.getDeserializationConfig(), keyParser, MAPPER.constructType(type));
      T value = parser.nextToken() == null ? null : MAPPER.readValue(parser, type);
      if (value == null) {
        throw new InvalidFileException(file, "contains no JSON value");
      }
      requireEnd(file, parser);
      return value;
    } catch (JsonProcessingException e) {
      throw convertException(file, e);
    }
  }

  public static void write(Object value, Path file) throws IOException {
    OutputFiles.write(file, output -> output.write(format(value).getBytes(StandardCharsets.UTF_8)));
  }

  public static String format(Object value) throws IOException {
    return MAPPER.writeValueAsString(value) + "\n";
  }

  /** Returns a streaming parser that accepts comments and trailing commas. */
  public static JsonParser createParser(byte[] content) throws IOException {
    return MAPPER.createParser(content);
  }

  /** Fails if any token follows the top-level value. */
  public static void requireEnd(Path file, JsonParser parser) throws IOException {
    if (parser.nextToken() != null) {
      throw createException(
          file, parser.currentTokenLocation(), "unexpected content after the top-level value");
    }
  }

  /** Returns {@code value}, or throws {@link IllegalArgumentException} if it is null or blank. */
  public static <T> T requireField(String name, @Nullable T value) {
    if (value == null || (value instanceof String text && text.isBlank())) {
      throw new IllegalArgumentException(name + " is required");
    }
    return value;
  }

  /** Restates a Jackson exception with the file, position and key, and without Java class names. */
  public static InvalidFileException convertException(Path file, JsonProcessingException e) {
    StringBuilder keyPath = new StringBuilder();
    if (e instanceof JsonMappingException mapping) {
      for (JsonMappingException.Reference key : mapping.getPath()) {
        keyPath.append(
            key.getFieldName() == null
                ? "[" + key.getIndex() + "]"
                : (keyPath.isEmpty() ? "" : ".") + key.getFieldName());
      }
    }
    return createException(
        file, e.getLocation(), (keyPath.isEmpty() ? "" : keyPath + ": ") + describeCause(e));
  }

  public static InvalidFileException createException(
      Path file, @Nullable JsonLocation location, String cause) {
    return location == null
        ? new InvalidFileException(file, cause)
        : new InvalidFileException(
            file, location.getLineNr(), Math.max(1, location.getColumnNr()), cause);
  }

  private static String describeCause(JsonProcessingException exception) {
    return switch (exception) {
      case UnrecognizedPropertyException e ->
          "unknown key; expected one of "
              + e.getKnownPropertyIds().stream().map(Object::toString).sorted().toList();
      case ValueInstantiationException e when e.getCause() != null ->
          String.valueOf(e.getCause().getMessage());
      case InvalidFormatException e ->
          "expected " + describeType(e.getTargetType()) + ", found \"" + e.getValue() + "\"";
      case MismatchedInputException e when e.getTargetType() != null ->
          "expected " + describeType(e.getTargetType());
      default ->
          exception
              .getOriginalMessage()
              .replaceAll("\\[Source: [^;]*; ([^]]*)]", "$1")
              .replaceAll(": enable `.*", "");
    };
  }

  private static String describeType(Class<?> type) {
    if (type.isEnum()) {
      return "one of " + MAPPER.valueToTree(type.getEnumConstants());
    }
    if (type.isArray() || Collection.class.isAssignableFrom(type)) {
      return "a list";
    }
    return switch (type.getSimpleName()) {
      case "int", "long", "Integer", "Long" -> "an integer";
      case "double", "Double" -> "a number";
      case "boolean", "Boolean" -> "true or false";
      case "String" -> "a string";
      default -> "an object";
    };
  }
}
