package org.netquorum.model;

/**
 * The shared segments of which a path consists, and the label that selects its egress action.
 *
 * @param secondSegment {@link #NO_SEGMENT} for a path of one segment
 */
public record SegmentStack(int firstSegment, int secondSegment, int serviceLabel) {
  public static final int NO_SEGMENT = -1;
  public static final int FIELD_COUNT = 3;

  /** Reads the result of {@link #toFields}, which starts at {@code offset}. */
  public static SegmentStack fromFields(int[] data, int offset) {
    return new SegmentStack(data[offset], data[offset + 1], data[offset + 2]);
  }

  /** Returns the fields in the order of their declaration, which the log stores. */
  public int[] toFields() {
    return new int[] {firstSegment, secondSegment, serviceLabel};
  }
}
