package org.netquorum.switchmodel;

/** The (type, code) pairs of the OpenFlow errors that a modelled switch sends. */
public enum ErrorCode {
  HELLO_INCOMPATIBLE(0, 0),
  BAD_VERSION(1, 0),
  BAD_MESSAGE_TYPE(1, 1),
  BAD_MULTIPART(1, 2),
  BAD_EXPERIMENTER(1, 3),
  BAD_LENGTH(1, 6),
  BUFFER_UNKNOWN(1, 8),
  IS_SLAVE(1, 10),
  BAD_PORT(1, 11),
  BAD_PACKET(1, 12),
  BAD_ACTION_TYPE(2, 0),
  BAD_ACTION_LENGTH(2, 1),
  BAD_ACTION_EXPERIMENTER(2, 2),
  BAD_ACTION_EXPERIMENTER_TYPE(2, 3),
  BAD_OUT_PORT(2, 4),
  BAD_ACTION_ARGUMENT(2, 5),
  TOO_MANY_ACTIONS(2, 7),
  BAD_OUT_GROUP(2, 9),
  MATCH_INCONSISTENT(2, 10),
  BAD_SET_TYPE(2, 13),
  BAD_SET_ARGUMENT(2, 15),
  UNSUPPORTED_INSTRUCTION(3, 1),
  BAD_GOTO_TABLE(3, 2),
  BAD_INSTRUCTION_LENGTH(3, 7),
  BAD_MATCH_TYPE(4, 0),
  BAD_MATCH_LENGTH(4, 1),
  BAD_WILDCARDS(4, 5),
  BAD_FIELD(4, 6),
  BAD_VALUE(4, 7),
  BAD_MASK(4, 8),
  BAD_PREREQUISITE(4, 9),
  DUPLICATE_FIELD(4, 10),
  TABLE_FULL(5, 1),
  BAD_TABLE_ID(5, 2),
  BAD_FLOW_COMMAND(5, 6),
  BAD_FLOW_FLAGS(5, 7),
  GROUP_EXISTS(6, 0),
  INVALID_GROUP(6, 1),
  CHAINING_UNSUPPORTED(6, 5),
  UNKNOWN_GROUP(6, 8),
  BAD_GROUP_TYPE(6, 10),
  BAD_GROUP_COMMAND(6, 11),
  BAD_BUCKET(6, 12),
  STALE_GENERATION(11, 0),
  BAD_ROLE(11, 2),
  METER_EXISTS(12, 1),
  INVALID_METER(12, 2),
  UNKNOWN_METER(12, 3),
  BAD_METER_COMMAND(12, 4),
  BAD_METER_FLAGS(12, 5),
  BAD_RATE(12, 6),
  BAD_BAND(12, 8),
  OUT_OF_METERS(12, 10),
  OUT_OF_BANDS(12, 11);

  public final int type;
  public final int code;

  ErrorCode(int type, int code) {
    this.type = type;
    this.code = code;
  }

  /** Rejects the current request with this error unless {@code condition} holds. */
  public void require(boolean condition) {
    if (!condition) {
      throw new RejectedException(this);
    }
  }

  /** A request that is answered with an OpenFlow error and changes nothing. */
  public static final class RejectedException extends RuntimeException {
    public final ErrorCode error;

    public RejectedException(ErrorCode error) {
      super(error.name(), null, false, false);
      this.error = error;
    }
  }
}
