package org.netquorum.reservation.admission;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.Leg;
import org.netquorum.model.LegRole;
import org.netquorum.model.ReservationRecord;

/**
 * The bandwidths that an ingress switch may still apply, for each leg that was resized on its path
 * before its previous revision was confirmed. Only this leader knows them; a confirmation of an
 * older revision frees no bandwidth on the current path.
 */
final class UnconfirmedResizes {
  private static final int MAX_PEAK_COUNT = 16;

  /** No revision after the previous peak has more than {@code bandwidthMbps}. */
  private record Peak(long revision, long bandwidthMbps) {}

  /** The revisions of {@code peaks} ascend to the record's, and their bandwidths descend. */
  private record Series(boolean isActive, long firstRevision, List<Peak> peaks) {
    boolean endsAt(long revision) {
      return peaks.getLast().revision() == revision;
    }
  }

  private record LegKey(int slot, LegRole role) {}

  private final Map<LegKey, Series> seriesByLeg = new HashMap<>();

  /** {@code record} is the state before the resize that creates {@code revision}. */
  void addResize(ReservationRecord record, long revision, long bandwidthMbps) {
    for (Leg leg : record.legs()) {
      if ((leg.isActive() || leg.role().isStandby())
          && leg.confirmedRevision() != record.revision()) {
        addPeak(leg, record, revision, bandwidthMbps);
      }
    }
  }

  private void addPeak(Leg leg, ReservationRecord record, long revision, long bandwidthMbps) {
    var key = new LegKey(record.slot(), leg.role());
    Series series = seriesByLeg.get(key);
    if (series == null
        || !series.endsAt(record.revision())
        || series.isActive() != leg.isActive()) {
      series = new Series(leg.isActive(), record.revision(), new ArrayList<>(2));
      series.peaks().add(new Peak(record.revision(), record.bandwidthMbps()));
      seriesByLeg.put(key, series);
    }
    List<Peak> peaks = series.peaks();
    peaks.removeIf(peak -> peak.bandwidthMbps() <= bandwidthMbps);
    if (peaks.size() == MAX_PEAK_COUNT) {
      // Merging the newest two leaves the older revisions in place, which confirmations reach next.
      long mergedRevision = peaks.removeLast().revision();
      peaks.add(new Peak(mergedRevision, peaks.removeLast().bandwidthMbps()));
    }
    peaks.add(new Peak(revision, bandwidthMbps));
  }

  /**
   * Returns the revision to log for a confirmation of {@code revision}. Only that of the newest one
   * ends an inactive standby leg, and resizes change nothing for such a leg.
   */
  long findEquivalentRevision(EncodedRecord record, LegRole role, long revision) {
    Series series =
        role.isStandby() && !record.isLegActive(role)
            ? seriesByLeg.get(new LegKey(record.getSlot(), role))
            : null;
    return series != null
            && !series.isActive()
            && revision >= series.firstRevision()
            && series.endsAt(record.getRevision())
        ? record.getRevision()
        : revision;
  }

  /**
   * Returns an upper bound on the bandwidths of {@code revision} and all later ones, or 0 if it is
   * unknown or {@code revision} is the newest.
   */
  long confirmRevision(EncodedRecord record, LegRole role, long revision) {
    var key = new LegKey(record.getSlot(), role);
    Series series = seriesByLeg.get(key);
    if (series == null || revision < series.firstRevision()) {
      return 0;
    }
    if (revision == record.getRevision() || !series.endsAt(record.getRevision())) {
      seriesByLeg.remove(key);
      return 0;
    }
    series.peaks().removeIf(peak -> peak.revision() < revision);
    return series.peaks().getFirst().bandwidthMbps();
  }
}
