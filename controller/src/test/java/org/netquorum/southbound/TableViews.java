package org.netquorum.southbound;

import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.switchmodel.Meter;

/**
 * Collections that read and write the tables of a switch. They store nothing, and a change through
 * them reaches no controller.
 */
final class TableViews {
  private TableViews() {}

  /** Returns the rules of {@link SwitchTables#listRules} that have the key of their match. */
  static Map<FlowMatch, FlowRule> viewRulesByMatch(
      SwitchTables tables, Function<FlowMatch, FlowKey> getKey) {
    return new MapView<FlowMatch, FlowRule>(
        () ->
            tables
                .streamRules()
                .filter(rule -> Pipeline.isReservationKey(rule.getKey()))
                .map(rule -> Map.entry(Pipeline.getReservationMatch(rule.getKey()), rule))
                .filter(entry -> entry.getValue().getKey().equals(getKey.apply(entry.getKey()))),
        match -> tables.findRule(getKey.apply(match)),
        (_, rule) -> tables.putRule(rule),
        entry -> tables.loseRule(entry.getValue().getKey()));
  }

  /** Removing an entry deletes the meter, and so its rules. */
  static Map<Integer, Long> viewMeterRates(SwitchTables tables) {
    return new MapView<Integer, Long>(
        () ->
            tables.listMeters().stream().map(meter -> Map.entry(meter.meterId(), meter.rateKbps())),
        meterId ->
            Optional.ofNullable(tables.model.findMeter(meterId))
                .map(Meter::getRateKbps)
                .orElse(null),
        (meterId, rateKbps) -> {
          var meter = tables.model.findMeter(meterId);
          tables.putMeter(meterId, rateKbps, meter == null ? 0 : meter.getBurstKilobits());
        },
        entry -> tables.model.deleteMeter(entry.getKey()));
  }

  /** Omits the meters without a burst size. A key must be that of an existing meter. */
  static Map<Integer, Long> viewMeterBursts(SwitchTables tables) {
    BiConsumer<Integer, Long> writer =
        (meterId, kilobits) ->
            tables.putMeter(meterId, tables.model.findMeter(meterId).getRateKbps(), kilobits);
    return new MapView<Integer, Long>(
        () ->
            tables.listMeters().stream()
                .filter(meter -> meter.burstKilobits() != 0)
                .map(meter -> Map.entry(meter.meterId(), meter.burstKilobits())),
        meterId ->
            Optional.ofNullable(tables.model.findMeter(meterId))
                .map(Meter::getBurstKilobits)
                .filter(kilobits -> kilobits != 0)
                .orElse(null),
        writer,
        entry -> writer.accept(entry.getKey(), 0L));
  }

  /** Returns an element for each rule that passes {@code filter}. */
  static <E> List<E> viewRules(
      SwitchTables tables,
      Predicate<FlowRule> filter,
      Function<FlowRule, E> toElement,
      Function<E, FlowRule> toRule) {
    return new AbstractList<>() {
      @Override
      public E get(int index) {
        return toElement.apply(listRules().get(index));
      }

      @Override
      public int size() {
        return listRules().size();
      }

      @Override
      public boolean add(E element) {
        tables.putRule(toRule.apply(element));
        return true;
      }

      @Override
      public E remove(int index) {
        FlowRule rule = listRules().get(index);
        tables.loseRule(rule.getKey());
        return toElement.apply(rule);
      }

      private List<FlowRule> listRules() {
        return tables.listAllRules().stream().filter(filter).toList();
      }
    };
  }

  private static final class MapView<K, V> extends AbstractMap<K, V> {
    private final Supplier<Stream<Entry<K, V>>> reader;
    private final Function<K, V> finder;
    private final BiConsumer<K, V> writer;
    private final Consumer<Entry<K, V>> remover;

    MapView(
        Supplier<Stream<Entry<K, V>>> reader,
        Function<K, V> finder,
        BiConsumer<K, V> writer,
        Consumer<Entry<K, V>> remover) {
      this.reader = reader;
      this.finder = finder;
      this.writer = writer;
      this.remover = remover;
    }

    @Override
    @SuppressWarnings("unchecked")
    public V get(Object key) {
      return finder.apply((K) key);
    }

    @Override
    public boolean containsKey(Object key) {
      return get(key) != null;
    }

    @Override
    public V put(K key, V value) {
      V previous = get(key);
      writer.accept(key, value);
      return previous;
    }

    @Override
    public void replaceAll(BiFunction<? super K, ? super V, ? extends V> function) {
      for (Entry<K, V> entry : reader.get().toList()) {
        writer.accept(entry.getKey(), function.apply(entry.getKey(), entry.getValue()));
      }
    }

    @Override
    public void clear() {
      reader.get().toList().forEach(remover);
    }

    @Override
    public Set<Entry<K, V>> entrySet() {
      return new AbstractSet<>() {
        @Override
        public int size() {
          return (int) reader.get().count();
        }

        @Override
        public Iterator<Entry<K, V>> iterator() {
          Iterator<Entry<K, V>> entries = reader.get().toList().iterator();
          return new Iterator<>() {
            private Entry<K, V> current;

            @Override
            public boolean hasNext() {
              return entries.hasNext();
            }

            @Override
            public Entry<K, V> next() {
              current = entries.next();
              return current;
            }

            @Override
            public void remove() {
              remover.accept(current);
            }
          };
        }
      };
    }
  }
}
