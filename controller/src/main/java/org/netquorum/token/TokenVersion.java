package org.netquorum.token;

/**
 * Orders token tables. The term precedes the revision, because revisions repeat after {@code
 * accept-disks} has lost a part of the log.
 */
record TokenVersion(long term, long revision) {
  boolean isAfter(TokenVersion other) {
    return term != other.term ? term > other.term : revision > other.revision;
  }
}
