package org.netquorum.reservation.event;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.VersionRange;
import org.netquorum.reservation.wire.EventDetails;

/** Collects the fields in which two versions of an object differ. Either may be absent. */
public final class FieldChanges<T> {
  /** Keeps one event a small part of its ring. It exceeds the longest description. */
  private static final int MAX_VALUE_LENGTH = 1100;

  /** Of a longer list, only the elements that differ are stored, from cluster version 5 on. */
  private static final int MAX_LIST_LENGTH = 100;

  private static final String OMISSION = "...";

  private final boolean omitsCommonElements;
  private final @Nullable T before;
  private final @Nullable T after;
  private final EventDetails.Builder details = EventDetails.newBuilder();

  /** For objects whose compared fields are not lists. */
  public FieldChanges(@Nullable T before, @Nullable T after) {
    this(before, after, VersionRange.FIRST_VERSION);
  }

  FieldChanges(@Nullable T before, @Nullable T after, int clusterVersion) {
    omitsCommonElements = clusterVersion >= VersionRange.SECOND_VERSION;
    this.before = before;
    this.after = after;
  }

  public FieldChanges<T> compareField(String field, Function<T, @Nullable Object> getValue) {
    Object oldValue = before == null ? null : getValue.apply(before);
    Object newValue = after == null ? null : getValue.apply(after);
    String oldText = formatValue(oldValue);
    String newText = formatValue(newValue);
    if (oldText.equals(newText)) {
      return this;
    }
    if (omitsCommonElements && Math.max(oldText.length(), newText.length()) > MAX_LIST_LENGTH) {
      Collection<?> oldElements = listElements(oldValue);
      Collection<?> newElements = listElements(newValue);
      if (!oldElements.isEmpty() && !newElements.isEmpty()) {
        oldText = formatDifference(oldElements, newElements);
        newText = formatDifference(newElements, oldElements);
      }
    }
    details
        .addChangesBuilder()
        .setField(field)
        .setOldValue(truncateValue(oldText))
        .setNewValue(truncateValue(newText));
    return this;
  }

  private static Collection<?> listElements(@Nullable Object value) {
    return switch (value) {
      case Collection<?> values -> values;
      case Map<?, ?> map -> map.entrySet();
      case null, default -> List.of();
    };
  }

  private static String formatDifference(Collection<?> elements, Collection<?> otherElements) {
    List<Object> difference = new ArrayList<>(elements);
    if (difference.removeAll(new HashSet<Object>(otherElements))) {
      difference.addFirst(OMISSION);
    }
    return formatValue(difference);
  }

  public EventDetails.Builder getDetails() {
    return details;
  }

  private static String formatValue(@Nullable Object value) {
    return switch (value) {
      case null -> "";
      case Boolean flag -> flag ? "true" : "";
      case Collection<?> values ->
          String.join(", ", values.stream().map(Object::toString).toList());
      case Map<?, ?> map -> formatValue(map.entrySet());
      default -> value.toString();
    };
  }

  private static String truncateValue(String value) {
    return value.codePointCount(0, value.length()) <= MAX_VALUE_LENGTH
        ? value
        : value.substring(0, value.offsetByCodePoints(0, MAX_VALUE_LENGTH)) + OMISSION;
  }
}
