package org.netquorum.model;

/**
 * The labels that the ingress of a path with shared rules pushes below the label of its first link.
 *
 * @param splitHop the index of the first link of the second segment, or 0 for one segment
 * @param secondLabel the label of the second segment at the source of that link, or 0
 * @param serviceLabel selects the {@link LabelRule.Deliver} rule of the egress
 */
public record SegmentStack(int splitHop, int secondLabel, int serviceLabel) {
  public static final int FIELD_COUNT = 3;

  /** Reads the result of {@link #toFields}, which starts at {@code offset}. */
  public static SegmentStack fromFields(int[] data, int offset) {
    return new SegmentStack(data[offset], data[offset + 1], data[offset + 2]);
  }

  /** Returns the fields in the order of their declaration, which the log stores. */
  public int[] toFields() {
    return new int[] {splitHop, secondLabel, serviceLabel};
  }
}
