package org.netquorum.view.read;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.api.ViewRequest;
import org.netquorum.inventory.Inventory;

/**
 * The part of one inventory that a read covers. Immutable.
 *
 * @param links one direction of each link, or in a page each that leaves a switch; its source is
 *     one of {@code switches}
 * @param switches the switches that the request names
 * @param requiredSwitches the ends of {@code links} whose staleness fails the read
 * @param outsideSwitches the other ends, which are outside the requested region
 * @param borderLinks the positions in {@code links} of links that leave the requested region
 * @param singlePort whether the request names a port
 * @param nextPageToken empty unless this is a page of a scope with further switches
 */
public record ViewScope(
    Inventory inventory,
    int[] links,
    int[] switches,
    int[] requiredSwitches,
    int[] outsideSwitches,
    BitSet borderLinks,
    boolean singlePort,
    String nextPageToken) {

  /** Resolves requests, and caches the wide scopes of the newest inventory. */
  static final class Resolver {
    private final Map<String, ViewScope> scopesByRegion = new HashMap<>();
    private long revision;

    ViewScope resolveScope(Inventory inventory, ViewRequest request) {
      if (!request.getSwitch().isEmpty()) {
        return createSwitchScope(inventory, request);
      }
      if (request.getPort() != 0) {
        throw new ApiException(
            Reason.INVALID_ARGUMENT,
            "port " + Integer.toUnsignedString(request.getPort()) + " requires switch");
      }
      if (revision != inventory.getGraphRevision()) {
        revision = inventory.getGraphRevision();
        scopesByRegion.clear();
      }
      ViewScope scope =
          scopesByRegion.computeIfAbsent(
              request.getRegion(), region -> createRegionScope(inventory, region));
      return request.getPageSize() == 0 ? scope : scope.selectPage(request);
    }
  }

  /** A page token is a switch index, which is the same on all controllers and never changes. */
  private ViewScope selectPage(ViewRequest request) {
    Integer firstIndex =
        request.getPageToken().isEmpty()
            ? Integer.valueOf(0)
            : Ints.tryParse(request.getPageToken());
    if (firstIndex == null || firstIndex < 0) {
      throw new ApiException(
          Reason.INVALID_ARGUMENT, "page_token is not the next_page_token of a load reply");
    }
    int position = Arrays.binarySearch(switches, firstIndex);
    int from = position < 0 ? -position - 1 : position;
    int to = Math.min(switches.length, from + request.getPageSize());
    if (to - from == switches.length) {
      return this;
    }
    int[] pageSwitches = Arrays.copyOfRange(switches, from, to);
    return new ViewScope(
        inventory,
        Arrays.stream(pageSwitches)
            .flatMap(index -> Arrays.stream(inventory.getOutgoingLinks(index)))
            .toArray(),
        pageSwitches,
        pageSwitches,
        /* outsideSwitches= */ new int[0],
        /* borderLinks= */ new BitSet(),
        /* singlePort= */ false,
        to == switches.length ? "" : Integer.toString(switches[to]));
  }

  /** Returns the directed links whose load the scope covers at one of {@link #switches}. */
  public int[] getLoadLinks(int switchIndex) {
    return singlePort ? links : inventory.getOutgoingLinks(switchIndex);
  }

  /** Returns whether a switch in or next to the scope of {@code request} has been removed. */
  static boolean hasLostSwitch(ViewRequest request, Inventory earlier, Inventory later) {
    return earlier.getGraphRevision() != later.getGraphRevision()
        && later.findChangedSwitches(earlier).stream()
            .filter(later::isSwitchRemoved)
            .filter(index -> index >= earlier.getSwitchCount() || !earlier.isSwitchRemoved(index))
            .flatMap(index ->
                IntStream.concat(
                    IntStream.of(index),
                    IntStream.of(later.getAllOutgoingLinks(index)).map(later::getTarget)))
            .mapToObj(later::getSwitch)
            .anyMatch(node ->
                request.getSwitch().isEmpty()
                    ? request.getRegion().isEmpty() || request.getRegion().equals(node.region())
                    : request.getSwitch().equals(node.id()));
  }

  static ViewScope createEmptyScope(Inventory inventory) {
    return createScope(inventory, new int[0], new int[0], new BitSet(), false);
  }

  private static ViewScope createSwitchScope(Inventory inventory, ViewRequest request) {
    String name = "switch \"" + request.getSwitch() + "\"";
    int switchIndex = inventory.findSwitch(request.getSwitch());
    if (switchIndex < 0) {
      throw new ApiException(Reason.NOT_FOUND, name + " is not in the inventory");
    }
    if (!request.getRegion().isEmpty()
        && !request.getRegion().equals(inventory.getSwitch(switchIndex).region())) {
      throw new ApiException(
          Reason.NOT_FOUND, name + " is not in region \"" + request.getRegion() + "\"");
    }
    boolean singlePort = request.getPort() != 0;
    int[] links = inventory.getOutgoingLinks(switchIndex);
    if (singlePort) {
      links = new int[] {inventory.findLink(switchIndex, request.getPort())};
      if (links[0] < 0) {
        throw new ApiException(
            Reason.NOT_FOUND,
            name + " has no link on port " + Integer.toUnsignedString(request.getPort()));
      }
    }
    return createScope(inventory, links, new int[] {switchIndex}, new BitSet(), singlePort);
  }

  /** The empty {@code region} selects the whole network. */
  private static ViewScope createRegionScope(Inventory inventory, String region) {
    BitSet members = new BitSet();
    for (int index = 0; index < inventory.getSwitchCount(); index++) {
      members.set(
          index,
          !inventory.isSwitchRemoved(index)
              && (region.isEmpty() || region.equals(inventory.getSwitch(index).region())));
    }
    if (members.isEmpty() && !region.isEmpty()) {
      throw new ApiException(Reason.NOT_FOUND, "region \"" + region + "\" has no switch");
    }
    IntArrayList links = new IntArrayList();
    BitSet borderLinks = new BitSet();
    for (int link = 0; link < inventory.getDirectedLinkCount(); link += 2) {
      boolean sourceInside = members.get(inventory.getSource(link));
      boolean targetInside = members.get(inventory.getTarget(link));
      if ((sourceInside || targetInside) && !inventory.isLinkRemoved(link)) {
        borderLinks.set(links.size(), sourceInside != targetInside);
        links.add(sourceInside ? link : link + 1);
      }
    }
    return createScope(
        inventory, links.toIntArray(), members.stream().toArray(), borderLinks, false);
  }

  private static ViewScope createScope(
      Inventory inventory, int[] links, int[] switches, BitSet borderLinks, boolean singlePort) {
    BitSet ends = new BitSet();
    for (int link : links) {
      ends.set(inventory.getSource(link));
      ends.set(inventory.getTarget(link));
    }
    BitSet outside = new BitSet();
    borderLinks.stream().forEach(position -> outside.set(inventory.getTarget(links[position])));
    ends.andNot(outside);
    return new ViewScope(
        inventory,
        links,
        switches,
        ends.stream().toArray(),
        outside.stream().toArray(),
        borderLinks,
        singlePort,
        /* nextPageToken= */ "");
  }
}
