package org.netquorum.client;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Reason;

/** Selects controllers: healthy preferred ones, then healthy ones, then degraded ones, then any. */
final class EndpointSelector {
  private final List<EndpointGroup> preferred;
  private final List<EndpointGroup> all;
  private final IntSupplier offsets;

  /** Creates a selector that goes round-robin over the URLs and over the addresses of each. */
  EndpointSelector(List<EndpointGroup> preferred, List<EndpointGroup> all) {
    this(preferred, all, new AtomicInteger(ThreadLocalRandom.current().nextInt())::getAndIncrement);
  }

  /** Creates a selector that stays with the first healthy address of one URL. */
  EndpointSelector(EndpointGroup group) {
    this(List.of(group), List.of(group), () -> 0);
  }

  private EndpointSelector(
      List<EndpointGroup> preferred, List<EndpointGroup> all, IntSupplier offsets) {
    this.preferred = preferred;
    this.all = all;
    this.offsets = offsets;
  }

  List<EndpointGroup> getGroups() {
    return all;
  }

  /**
   * Returns the controller for the next attempt, avoiding {@code previous} if possible. Throws
   * {@code NO_QUORUM} if no host has been resolved.
   */
  Endpoint selectEndpoint(@Nullable Endpoint previous) {
    int offset = offsets.getAsInt();
    Predicate<Endpoint> isOther = endpoint -> !endpoint.equals(previous);
    Endpoint selected =
        findNearestEndpoint(offset, isOther.and(endpoint -> !endpoint.isDegraded()));
    if (selected == null) {
      selected = findNearestEndpoint(offset, isOther);
    }
    if (selected != null) {
      return selected;
    }
    if (previous != null && !previous.isSuspended()) {
      return previous;
    }
    List<Endpoint> endpoints = streamEndpoints().toList();
    if (endpoints.isEmpty()) {
      throw new NetquorumException(
          Reason.NO_QUORUM,
          "cannot resolve the host of " + all.stream().map(EndpointGroup::getUrl).toList(),
          all.getFirst().getUrl());
    }
    return endpoints.get(Math.floorMod(offset, endpoints.size()));
  }

  /**
   * Returns whether moving a call away from {@code current} can help. If all controllers are
   * silent, the cause is overload or this process, and repeating calls would add to it.
   */
  boolean hasAlternative(Endpoint current) {
    return streamEndpoints()
        .anyMatch(other -> !other.equals(current) && !other.isSuspended() && !other.isSilent());
  }

  private Stream<Endpoint> streamEndpoints() {
    return all.stream().flatMap(group -> group.getEndpoints().stream());
  }

  private @Nullable Endpoint findNearestEndpoint(int offset, Predicate<Endpoint> filter) {
    Endpoint selected = findHealthyEndpoint(preferred, offset, filter);
    return selected == null ? findHealthyEndpoint(all, offset, filter) : selected;
  }

  private static @Nullable Endpoint findHealthyEndpoint(
      List<EndpointGroup> groups, long offset, Predicate<Endpoint> filter) {
    for (int index = 0; index < groups.size(); index++) {
      Endpoint candidate =
          groups
              .get(Math.floorMod(offset + index, groups.size()))
              .findHealthyEndpoint(Math.floorDiv(offset, groups.size()), filter);
      if (candidate != null) {
        return candidate;
      }
    }
    return null;
  }
}
