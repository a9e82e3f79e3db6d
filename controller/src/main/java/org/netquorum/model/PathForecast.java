package org.netquorum.model;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Estimates what uncommitted reservation commands will do. Log thread only; may be wrong. */
public interface PathForecast {
  /**
   * A path that a command is expected to create.
   *
   * @param createdIndex the log index that creates, or created, the path's reservation
   * @param demand null if the path's rules are not to be installed before the commit
   */
  record Path(int[] links, long createdIndex, @Nullable Demand demand) {}

  /**
   * Returns the paths of the command at {@code index} that cross one of the directed {@code links},
   * in the order of their label allocation.
   */
  List<Path> predictPaths(long index, ByteString command, IntPredicate links);

  /** Returns the label that the directed {@code link} allocates after {@code skipCount} others. */
  int predictLabel(int link, int skipCount);
}
