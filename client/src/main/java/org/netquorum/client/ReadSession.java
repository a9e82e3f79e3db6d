package org.netquorum.client;

/** Orders the attempts of several reads, so that each request can depend on the previous reply. */
interface ReadSession<Q, R> {
  /** Runs {@code attempt} once the earlier ones have ended. It must lead to {@link #endAttempt}. */
  void enqueueAttempt(Runnable attempt);

  /** Returns the request that the running attempt sends. */
  Q startRead(Q request);

  void recordReply(R reply);

  void recordRefusal(NetquorumException refusal);

  void endAttempt();
}
