package org.netquorum.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.netquorum.api.Reason;
import org.netquorum.history.wire.Call;
import org.netquorum.history.wire.Entry;
import org.netquorum.history.wire.Header;

/** The entries of one run in memory, indexed by type and by reservation id. */
public final class History {
  private final Header header;
  private final NetworkIndex network;
  private final Map<Entry.EventCase, List<Entry>> entriesByType =
      new EnumMap<>(Entry.EventCase.class);
  private final Map<String, List<Entry>> callsById = new HashMap<>();

  /** Indexes {@code entries}, which contain at least one header and one footer. */
  public History(List<Entry> entries) {
    for (Entry entry : entries) {
      entriesByType.computeIfAbsent(entry.getEventCase(), _ -> new ArrayList<>()).add(entry);
    }
    entriesByType.values().forEach(list -> list.sort(Comparator.comparingLong(Entry::getStartUs)));
    header = getEntries(Entry.EventCase.HEADER).getFirst().getHeader();
    network = new NetworkIndex(header.getTopology());
    for (Entry entry : getEntries(Entry.EventCase.CALL)) {
      callsById.computeIfAbsent(entry.getCall().getId(), _ -> new ArrayList<>(4)).add(entry);
    }
  }

  /**
   * Reads and merges the files of {@code bench} processes that ran together on one cluster.
   *
   * @param clockErrorMicros the largest error of any host's clock; widens each interval
   * @param externalEntries events that no {@code bench} process recorded
   */
  public static History read(List<Path> files, long clockErrorMicros, List<Entry> externalEntries)
      throws IOException {
    List<Entry> entries = new ArrayList<>();
    for (Path file : files) {
      int headerIndex = entries.size();
      HistoryFile.read(file, entries::add);
      Header first = entries.getFirst().getHeader();
      if (!entries.get(headerIndex).getHeader().toBuilder()
          .setIdPrefix(first.getIdPrefix())
          .build()
          .equals(first)) {
        throw new IOException(file + ": topology or controllers differ from " + files.getFirst());
      }
    }
    entries.addAll(externalEntries);
    if (clockErrorMicros > 0) {
      entries.replaceAll(entry ->
          entry.toBuilder()
              .setStartUs(entry.getStartUs() - clockErrorMicros)
              .setEndUs(entry.getEndUs() + clockErrorMicros)
              .build());
    }
    return new History(entries);
  }

  public static History read(List<Path> files, long clockErrorMicros) throws IOException {
    return read(files, clockErrorMicros, List.of());
  }

  public NetworkIndex getNetwork() {
    return network;
  }

  public List<String> getControllers() {
    return header.getControllersList();
  }

  /** Returns the entries of one type in order of their start. */
  public List<Entry> getEntries(Entry.EventCase type) {
    return entriesByType.getOrDefault(type, List.of());
  }

  /** Returns, for each id, its calls in order of their start. */
  public Collection<List<Entry>> getCallsById() {
    return callsById.values();
  }

  public List<Entry> getCalls(String id) {
    return callsById.getOrDefault(id, List.of());
  }

  /** Returns whether every write to {@code id} is recorded. */
  public boolean coversId(String id) {
    return getEntries(Entry.EventCase.HEADER).stream()
        .anyMatch(entry -> id.startsWith(entry.getHeader().getIdPrefix()));
  }

  /** Returns the time at which the first {@code bench} process started. */
  public long getStartMicros() {
    return getEntries(Entry.EventCase.HEADER).getFirst().getStartUs();
  }

  /** Returns whether {@code call} is a row of the final listing that {@code footer} describes. */
  public static boolean isListedBy(Entry call, Entry footer) {
    return call.getCall().getKind() == Call.Kind.FINAL && call.getStartUs() == footer.getStartUs();
  }

  public static boolean isWrite(Call call) {
    return switch (call.getKind()) {
      case RESERVE, RESIZE, RELEASE -> true;
      default -> false;
    };
  }

  public static boolean isSuccess(Call call) {
    return call.getReason() == Reason.REASON_UNSPECIFIED;
  }
}
