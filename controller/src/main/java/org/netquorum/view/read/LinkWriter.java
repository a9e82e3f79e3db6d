package org.netquorum.view.read;

import java.io.IOException;
import org.netquorum.api.LinkStatus;

/** Encodes the {@code links} of one {@link ViewReply}; each call appends one element. */
public interface LinkWriter {
  /** {@code status} has all fields but the ends of the link. */
  void writeStatus(int directedLink, LinkStatus status) throws IOException;

  void writeLoad(int directedLink, double loadMbps, double utilization, long transmittedBytes)
      throws IOException;
}
