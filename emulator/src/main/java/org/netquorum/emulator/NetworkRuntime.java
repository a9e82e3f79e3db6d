package org.netquorum.emulator;

import org.netquorum.emulator.wire.Frame;

/** The clock and timers of an {@link EmulatedNetwork}, and its cables to the other processes. */
interface NetworkRuntime {
  long getTimeMicros();

  /** Runs {@code task} on the thread of the switches. */
  void schedule(long delayMicros, Runnable task);

  /** Passes a frame to the process that hosts its receiver. Like a cable, this may lose it. */
  void sendFrame(Frame frame);
}
