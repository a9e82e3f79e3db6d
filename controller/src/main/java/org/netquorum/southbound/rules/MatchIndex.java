package org.netquorum.southbound.rules;

import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.netquorum.southbound.openflow.FlowMatch;

/**
 * A set of elements with IPv4 or Ethernet matches, which finds those that overlap a match by tuple
 * space search. Matches of one priority have one mask, and two matches overlap if they are equal
 * under the wildcards of both. A query therefore costs one hash lookup per priority.
 */
final class MatchIndex<E> {
  /** A group up to this size is scanned, and needs no memory for projections. */
  private static final int MAX_SCANNED_COUNT = 16;

  private final Function<E, FlowMatch> getMatch;
  private final TreeMap<Integer, Group> groupsByPriority = new TreeMap<>();

  /** The elements of one group by their match under the wildcards of {@code mask}. */
  private final class Projection {
    final FlowMatch mask;
    final Map<FlowMatch, Set<E>> elementsByKey = new HashMap<>();

    Projection(FlowMatch mask, Set<E> elements) {
      this.mask = mask;
      elements.forEach(this::add);
    }

    void add(E element) {
      elementsByKey
          .computeIfAbsent(computeKey(element), _ -> new ObjectLinkedOpenHashSet<>(1))
          .add(element);
    }

    void remove(E element) {
      elementsByKey.computeIfPresent(
          computeKey(element),
          (_, elements) -> elements.remove(element) && elements.isEmpty() ? null : elements);
    }

    private FlowMatch computeKey(E element) {
      return getMatch.apply(element).applyWildcardsOf(mask);
    }
  }

  private final class Group {
    final ObjectLinkedOpenHashSet<E> elements = new ObjectLinkedOpenHashSet<>(1);
    final Map<Integer, Projection> projectionsByPriority = new HashMap<>(0);

    Stream<E> findOverlapping(FlowMatch match) {
      if (elements.size() <= MAX_SCANNED_COUNT) {
        return elements.stream().filter(element -> getMatch.apply(element).overlaps(match));
      }
      FlowMatch key = match.applyWildcardsOf(getMatch.apply(elements.first()));
      return projectionsByPriority
          .computeIfAbsent(key.getPriority(), _ -> new Projection(key, elements))
          .elementsByKey
          .getOrDefault(key, Set.of())
          .stream();
    }
  }

  MatchIndex(Function<E, FlowMatch> getMatch) {
    this.getMatch = getMatch;
  }

  int getPriorityCount() {
    return groupsByPriority.size();
  }

  void setContained(E element, boolean isContained) {
    int priority = getMatch.apply(element).getPriority();
    Group group =
        isContained
            ? groupsByPriority.computeIfAbsent(priority, _ -> new Group())
            : groupsByPriority.get(priority);
    if (group == null) {
      return;
    }
    if (isContained && group.elements.add(element)) {
      group.projectionsByPriority.values().forEach(projection -> projection.add(element));
    } else if (!isContained && group.elements.remove(element)) {
      group.projectionsByPriority.values().forEach(projection -> projection.remove(element));
      if (group.elements.isEmpty()) {
        groupsByPriority.remove(priority);
      }
    }
  }

  /** Returns the overlapping elements of a higher priority. */
  Stream<E> findNarrower(FlowMatch match) {
    return findOverlapping(groupsByPriority.tailMap(match.getPriority(), false), match);
  }

  /** Returns the overlapping elements of a lower priority, the highest first. */
  Stream<E> findWider(FlowMatch match) {
    return findOverlapping(groupsByPriority.headMap(match.getPriority(), false).reversed(), match);
  }

  private Stream<E> findOverlapping(Map<Integer, Group> groups, FlowMatch match) {
    return groups.values().stream().flatMap(group -> group.findOverlapping(match));
  }
}
