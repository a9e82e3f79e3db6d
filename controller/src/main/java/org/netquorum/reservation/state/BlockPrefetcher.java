package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.RecordBuffer;
import org.netquorum.model.ReservationRecord.Phase;

/**
 * Loads the memory that the next decisions of a block will use into the cache. Applying a write is
 * a chain of about ten dependent cache misses; the loops here issue those of many writes at once
 * (journal/decision-format.md). It changes no state. Admission uses it in the same way for the
 * proposals from which it will make a block.
 *
 * <p>Java has no prefetch instruction, so each {@code prefetch} method of the state reads its
 * memory and returns the sum of the values, which the caller must keep.
 */
public final class BlockPrefetcher {
  /** About 25 cache lines per write, so that a batch fits the second-level cache and TLB. */
  static final int BATCH_DECISION_COUNT = 64;

  private final RecordStore store;
  private final RequestHistory history;
  private final BlockReader reader = new BlockReader();
  private final RecordBuffer createdRecord = new RecordBuffer();
  private final EncodedRecord view = new EncodedRecord();
  private final IntArrayList revisedSlots = new IntArrayList();
  private final IntArrayList resizedSlots = new IntArrayList();
  private final IntArrayList confirmedSlots = new IntArrayList();
  private final IntArrayList links = new IntArrayList();

  // The entries that the index by link gains or loses, as parallel lists.
  private final IntArrayList indexedLinks = new IntArrayList();
  private final IntArrayList linkSlots = new IntArrayList();

  // The records that are created or removed, as parallel lists.
  private final IntArrayList sources = new IntArrayList();
  private final IntArrayList destinations = new IntArrayList();
  private final IntArrayList endpointSlots = new IntArrayList();

  // The shared rules to which paths refer directly, each by its label and a link into its switch,
  // as parallel lists.
  private final IntArrayList ruleLinks = new IntArrayList();
  private final IntArrayList ruleLabels = new IntArrayList();

  /** The links whose label cursors move. */
  private final IntArrayList labeledLinks = new IntArrayList();

  private final LongArrayList idHashes = new LongArrayList();
  private final LongArrayList historyKeys = new LongArrayList();
  private final LongArrayList idKeys = new LongArrayList();
  private final LongArrayList attemptKeys = new LongArrayList();

  /** Keeps the compiler from eliminating the loads. */
  @SuppressWarnings("UnusedVariable")
  private long sum;

  BlockPrefetcher(RecordStore store, RequestHistory history) {
    this.store = store;
    this.history = history;
  }

  /** Prefetches for a batch that starts with the current decision of {@code position}. */
  void prefetchBatch(BlockReader position) {
    collectOperands(position);
    prefetchOperands();
  }

  /** Adds the record of {@code id}, and two keys of the request history, to the next batch. */
  public void addRequest(String id, long requestKey, long attemptKey) {
    idHashes.add(store.hashId(id));
    idKeys.add(ReservationKeys.hashId(id));
    historyKeys.add(requestKey);
    attemptKeys.add(attemptKey);
  }

  public void addLink(int link) {
    links.add(link);
    labeledLinks.add(link);
    indexedLinks.add(link);
    linkSlots.add(0);
  }

  public void addMove(int slot) {
    revisedSlots.add(slot);
  }

  public void addConfirmation(int slot) {
    confirmedSlots.add(slot);
  }

  /** Prefetches for everything that was added since the last batch. */
  public void prefetchProposals() {
    sum += store.prefetchIds(idHashes) + history.prefetchEntries(attemptKeys, idKeys);
    for (int index = 0; index < idHashes.size(); index++) {
      int slot = store.findLikelySlot(idHashes.getLong(index));
      if (slot != RecordStore.NO_SLOT) {
        revisedSlots.add(slot);
      }
    }
    idHashes.clear();
    attemptKeys.clear();
    prefetchOperands();
  }

  private void prefetchOperands() {
    sum += history.prefetchEntries(historyKeys, idKeys);
    sum += store.linkLabels.prefetchCursors(labeledLinks);
    sum += store.prefetchRecords(revisedSlots) + store.prefetchRecords(confirmedSlots);
    sum += store.prefetchRecords(resizedSlots);
    for (int index = 0; index < resizedSlots.size(); index++) {
      EncodedRecord record = store.viewRecord(resizedSlots.getInt(index), view);
      if (record != null) {
        collectLinks(record);
      }
    }
    for (int index = 0; index < revisedSlots.size(); index++) {
      EncodedRecord record = store.viewRecord(revisedSlots.getInt(index), view);
      if (record != null) {
        idHashes.add(record.hashId());
        collectLinks(record);
        for (int path = record.getFirstPath();
            path < record.getLength();
            path = record.getNextPath(path)) {
          collectRules(record, path);
        }
      }
    }
    for (int index = 0; index < confirmedSlots.size(); index++) {
      EncodedRecord record = store.viewRecord(confirmedSlots.getInt(index), view);
      // The first confirmation of an active record usually frees nothing.
      if (record != null
          && (record.getPhase() != Phase.ACTIVE || record.getConfirmedRevision() != 0)) {
        collectLinks(record);
        collectRetiringPaths(record);
      }
      if (record != null && record.getPhase() == Phase.RELEASED) {
        collectEndpoints(record);
      }
    }
    sum += store.prefetchIds(idHashes) + store.getBookings().prefetchLinks(links);
    sum +=
        store.index.prefetchLinks(indexedLinks, linkSlots)
            + store.index.prefetchEndpoints(sources, destinations, endpointSlots);
    sum += store.sharedRules.prefetchRules(store.getBookings(), ruleLinks, ruleLabels);
    sum += store.size.prefetchSources(sources);
    ruleLinks.clear();
    ruleLabels.clear();
    labeledLinks.clear();
    indexedLinks.clear();
    linkSlots.clear();
    sources.clear();
    destinations.clear();
    endpointSlots.clear();
    revisedSlots.clear();
    resizedSlots.clear();
    confirmedSlots.clear();
    links.clear();
    idHashes.clear();
    historyKeys.clear();
    idKeys.clear();
  }

  private void collectOperands(BlockReader position) {
    reader.openAt(position);
    int count = 0;
    do {
      for (Operation operation = reader.nextOperation();
          operation != null;
          operation = reader.nextOperation()) {
        collectOperation(operation);
      }
    } while (++count < BATCH_DECISION_COUNT && reader.nextDecision());
  }

  private void collectOperation(Operation operation) {
    switch (operation) {
      case CREATE -> {
        reader.startRecord(createdRecord);
        idHashes.add(createdRecord.hashId());
        collectEndpoints(createdRecord);
        collectNewLinks();
      }
      case MOVE -> {
        revisedSlots.add(reader.getSlot());
        collectNewLinks();
      }
      case RESIZE -> resizedSlots.add(reader.getSlot());
      case RELEASE, MARK_DOWN -> revisedSlots.add(reader.getSlot());
      case CONFIRM -> confirmedSlots.add(reader.getSlot());
      case HISTORY_ENTRY -> {
        historyKeys.add(reader.getKey());
        idKeys.add(reader.getIdKey());
      }
      default -> {}
    }
  }

  private void collectEndpoints(EncodedRecord record) {
    sources.add(record.getSource());
    destinations.add(record.getDestination());
    endpointSlots.add(record.getSlot());
  }

  private void collectNewLinks() {
    for (int hop = 0; hop < reader.getHopCount(); hop++) {
      links.add(reader.getLink(hop));
      indexedLinks.add(reader.getLink(hop));
      linkSlots.add(reader.getSlot());
    }
    for (int index = 0; index < reader.getPathCount(); index++) {
      int firstHop = reader.getFirstHop(index);
      int endHop = reader.getFirstHop(index + 1);
      if (!reader.hasSegments(index)) {
        for (int hop = firstHop; hop < endHop; hop++) {
          labeledLinks.add(reader.getLink(hop));
        }
        continue;
      }
      collectRule(reader.getLink(firstHop), reader.getLabel(firstHop));
      if (reader.getSplitHop(index) != 0) {
        collectRule(
            reader.getLink(firstHop + reader.getSplitHop(index) - 1), reader.getSecondLabel(index));
      }
      collectRule(reader.getLink(endHop - 1), reader.getServiceLabel(index));
    }
  }

  private void collectRule(int inLink, int label) {
    ruleLinks.add(inLink);
    ruleLabels.add(label);
  }

  private void collectLinks(EncodedRecord record) {
    for (int path = record.getFirstPath();
        path < record.getLength();
        path = record.getNextPath(path)) {
      for (int hop = 0; hop < record.getHopCount(path); hop++) {
        links.add(record.getLink(path, hop));
      }
    }
  }

  /** A confirmation changes neither the index entries nor the rules of the current paths. */
  private void collectRetiringPaths(EncodedRecord record) {
    for (int path = record.getFirstPath();
        path < record.getLength();
        path = record.getNextPath(path)) {
      if (!record.isCurrentPath(path)) {
        for (int hop = 0; hop < record.getHopCount(path); hop++) {
          indexedLinks.add(record.getLink(path, hop));
          linkSlots.add(record.getSlot());
        }
        collectRules(record, path);
      }
    }
  }

  private void collectRules(EncodedRecord record, int path) {
    if (record.hasSegments(path)) {
      collectRule(record.getLink(path, 0), record.getLabel(path, 0));
      if (record.getSplitHop(path) != 0) {
        collectRule(
            record.getLink(path, record.getSplitHop(path) - 1), record.getSecondLabel(path));
      }
      collectRule(record.getLink(path, record.getHopCount(path) - 1), record.getServiceLabel(path));
    }
  }
}
