package org.netquorum.southbound.session;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.netquorum.southbound.channel.SwitchChannel;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.Role;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.netquorum.southbound.wire.IdentityCheck.PortDuration;

/** Reads the values by which {@link DuplicateDetector} compares two connections. */
final class FingerprintReader {
  /**
   * The result of one read.
   *
   * @param hash the sum of the hashes of the generation and of each port
   * @param marker empty if the switch did not report it
   */
  record Fingerprint(long hash, PortDuration duration, OptionalInt marker) {}

  private final Consumer<Fingerprint> consumer;
  private PortDuration duration = PortDuration.getDefaultInstance();
  private int missingReplyCount = 2;
  private long fingerprint;
  private OptionalInt marker = OptionalInt.empty();

  private FingerprintReader(Consumer<Fingerprint> consumer) {
    this.consumer = consumer;
  }

  /**
   * Does not call {@code consumer} if the switch refuses the role or port request, or the
   * connection closes. The statistics and the marker are not awaited, since a switch need not
   * answer them.
   */
  static void readFingerprint(SwitchChannel channel, Consumer<Fingerprint> consumer) {
    FingerprintReader reader = new FingerprintReader(consumer);
    channel.bufferRequest(ControllerMessage.Request.GROUPS, reader::addMarker);
    channel.bufferRequest(ControllerMessage.Request.PORT_STATISTICS, reader::addStatistics);
    channel.bufferRequest(new ControllerMessage.RoleRequest(Role.NO_CHANGE, 0), reader::addReply);
    channel.sendRequest(ControllerMessage.Request.PORTS, reader::addReply);
  }

  private void addMarker(SwitchMessage message) {
    if (message instanceof SwitchMessage.GroupBucketCount reply) {
      marker = OptionalInt.of(reply.count());
    }
  }

  private void addStatistics(SwitchMessage message) {
    if (message instanceof SwitchMessage.PortStatistics part && part.ports().length > 0) {
      duration =
          PortDuration.newBuilder().setPort(part.ports()[0]).setNanos(part.durationNanos()).build();
    }
  }

  private void addReply(SwitchMessage message) {
    switch (message) {
      case SwitchMessage.RoleReply reply -> fingerprint += HashCommon.mix(reply.generation());
      case SwitchMessage.Ports part ->
          part.ports()
              .forEach(port ->
                  fingerprint +=
                      HashCommon.murmurHash3(port.hardwareAddress() << 16 ^ port.number()));
      default -> {
        return;
      }
    }
    if (message.last() && --missingReplyCount == 0) {
      consumer.accept(new Fingerprint(fingerprint, duration, marker));
    }
  }
}
