package org.netquorum.peers;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/** A replicated store with one key per link direction and one per reservation. */
interface LinkStore extends AutoCloseable {
  /** The bandwidth reserved on a link direction, and the store's version of that key. */
  record LinkValue(long reservedMbps, long version) {}

  /**
   * The result of a transaction.
   *
   * @param links the new values if it committed, and otherwise the current ones
   */
  record Outcome(boolean committed, Map<Integer, LinkValue> links) {}

  /** Creates the keys in one batch; the versions of links are then those of {@link #readLinks}. */
  void createKeys(Map<String, byte[]> values) throws Exception;

  Map<Integer, LinkValue> readLinks(List<Integer> links) throws Exception;

  /**
   * Atomically writes the links, if each still has the given version, and the reservation.
   *
   * @param exists whether the reservation exists before the transaction
   * @param reservation the new value, or null to delete it
   */
  Outcome commitTransaction(
      Map<Integer, LinkValue> links, String id, boolean exists, byte[] reservation)
      throws Exception;

  @Override
  void close();

  static String getLinkKey(int link) {
    return "/l" + link;
  }

  static String getReservationKey(String id) {
    return "/r" + id;
  }

  static byte[] encodeMbps(long mbps) {
    return ByteBuffer.allocate(Long.BYTES).putLong(mbps).array();
  }

  static long decodeMbps(byte[] bytes) {
    return ByteBuffer.wrap(bytes).getLong();
  }
}
