package org.netquorum.bench;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.netquorum.emulator.EmulatorClient;
import org.netquorum.emulator.wire.Event;
import org.netquorum.emulator.wire.EventLog;
import org.netquorum.emulator.wire.Packet;
import org.netquorum.emulator.wire.Trace;

/** What the measurements of restoration read from the switches. One thread at a time uses it. */
interface SwitchReader {
  /** Passes the events of {@code log} since the last read or skip. */
  void readEvents(EventLog log, Consumer<Event> consumer);

  void skipEvents(EventLog log);

  /** Returns one trace per packet, grouped like the packets. */
  List<List<Trace>> tracePacketGroups(List<List<Packet>> groups);

  static SwitchReader createForEmulators(EmulatorClient emulators) {
    Map<EventLog, EmulatorClient.EventCursor> cursors = new EnumMap<>(EventLog.class);
    return new SwitchReader() {
      @Override
      public void readEvents(EventLog log, Consumer<Event> consumer) {
        cursors.computeIfAbsent(log, emulators::openEventCursor).readEvents(consumer);
      }

      @Override
      public void skipEvents(EventLog log) {
        cursors.computeIfAbsent(log, emulators::openEventCursor).skipToEnd();
      }

      @Override
      public List<List<Trace>> tracePacketGroups(List<List<Packet>> groups) {
        return emulators.tracePacketGroups(groups);
      }
    };
  }
}
