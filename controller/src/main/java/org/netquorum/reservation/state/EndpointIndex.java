package org.netquorum.reservation.state;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.netquorum.model.RestrictedPorts;

/** An immutable index of the endpoints of all tenants, by the id of their switch. */
final class EndpointIndex {
  static final EndpointIndex EMPTY = new EndpointIndex(HashMultiset.create(), Map.of());

  /** Has a switch once for each tenant that lists all of it. */
  private final Multiset<String> wholeSwitches;

  private final Map<String, RestrictedPorts> portsBySwitch;

  private EndpointIndex(
      Multiset<String> wholeSwitches, Map<String, RestrictedPorts> portsBySwitch) {
    this.wholeSwitches = wholeSwitches;
    this.portsBySwitch = portsBySwitch;
  }

  /** Derives the next version, in which only the changed switches have new objects. */
  final class Builder {
    private final Multiset<String> nextWholeSwitches = HashMultiset.create(wholeSwitches);
    private final Map<String, SetMultimap<Integer, String>> changedSwitches = new HashMap<>();

    void setListed(String tenant, SetMultimap<String, Integer> endpoints, boolean isListed) {
      Multimaps.asMap(endpoints)
          .forEach((switchId, ports) -> {
            if (!ports.contains(Tenants.WHOLE_SWITCH)) {
              setPortsListed(tenant, switchId, ports, isListed);
            } else if (isListed) {
              nextWholeSwitches.add(switchId);
            } else {
              nextWholeSwitches.remove(switchId);
            }
          });
    }

    private void setPortsListed(
        String tenant, String switchId, Set<Integer> ports, boolean isListed) {
      SetMultimap<Integer, String> tenantsByPort =
          changedSwitches.computeIfAbsent(switchId, this::copyPorts);
      for (int port : ports) {
        if (isListed) {
          tenantsByPort.put(port, tenant);
        } else {
          tenantsByPort.remove(port, tenant);
        }
      }
    }

    private SetMultimap<Integer, String> copyPorts(String switchId) {
      SetMultimap<Integer, String> copy = HashMultimap.create();
      getRestrictedPorts(switchId).tenantsByPort().forEach(copy::putAll);
      return copy;
    }

    EndpointIndex build() {
      Map<String, RestrictedPorts> next = new HashMap<>(portsBySwitch);
      changedSwitches.forEach((switchId, tenantsByPort) ->
          next.put(
              switchId,
              new RestrictedPorts(
                  Map.copyOf(Maps.transformValues(Multimaps.asMap(tenantsByPort), Set::copyOf)))));
      next.values().removeIf(ports -> ports.getCount() == 0);
      return new EndpointIndex(nextWholeSwitches, next);
    }
  }

  boolean isEmpty() {
    return wholeSwitches.isEmpty() && portsBySwitch.isEmpty();
  }

  /** Requires an index that is not empty, for {@link RestrictedPorts#includesLinks}. */
  RestrictedPorts getRestrictedPorts(String switchId) {
    return portsBySwitch.getOrDefault(switchId, RestrictedPorts.LINKS_ONLY);
  }

  /** Returns whether a tenant lists {@code port}, or any part of a {@code WHOLE_SWITCH}. */
  boolean overlapsEndpoint(String switchId, int port) {
    RestrictedPorts ports = getRestrictedPorts(switchId);
    return wholeSwitches.contains(switchId)
        || (port == Tenants.WHOLE_SWITCH
            ? ports.getCount() > 0
            : ports.tenantsByPort().containsKey(port));
  }
}
