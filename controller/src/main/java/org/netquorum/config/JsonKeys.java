package org.netquorum.config;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Finds an unknown key at its position. Jackson reports it at the end of its record, and not at all
 * if the record's constructor fails first, as it does for a misspelled required key.
 */
final class JsonKeys {
  private JsonKeys() {}

  /** Consumes the value at the current token of {@code parser}. */
  static void requireKnownKeys(DeserializationConfig config, JsonParser parser, JavaType type)
      throws IOException {
    if (parser.isExpectedStartArrayToken() && type.isCollectionLikeType()) {
      for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
        try {
          requireKnownKeys(config, parser, type.getContentType());
        } catch (JsonMappingException e) {
          throw JsonMappingException.wrapWithPath(e, type, index);
        }
      }
    } else if (parser.isExpectedStartObjectToken() && type.isRecordType()) {
      requireRecordKeys(config, parser, config.introspect(type));
    } else {
      parser.skipChildren();
    }
  }

  private static void requireRecordKeys(
      DeserializationConfig config, JsonParser parser, BeanDescription record) throws IOException {
    var ignorals = config.getDefaultPropertyIgnorals(record.getBeanClass(), record.getClassInfo());
    if (ignorals != null && ignorals.getIgnoreUnknown()) {
      parser.skipChildren();
      return;
    }
    Map<String, JavaType> typesByKey =
        record.findProperties().stream()
            .filter(BeanPropertyDefinition::hasConstructorParameter)
            .collect(
                Collectors.toMap(
                    BeanPropertyDefinition::getName, BeanPropertyDefinition::getPrimaryType));
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      String key = parser.currentName();
      try {
        JavaType type = typesByKey.get(key);
        if (type == null) {
          throw new UnrecognizedPropertyException(
              parser,
              "unknown key",
              parser.currentTokenLocation(),
              record.getBeanClass(),
              key,
              new ArrayList<>(typesByKey.keySet()));
        }
        parser.nextToken();
        requireKnownKeys(config, parser, type);
      } catch (JsonMappingException e) {
        throw JsonMappingException.wrapWithPath(e, record.getType(), key);
      }
    }
  }
}
