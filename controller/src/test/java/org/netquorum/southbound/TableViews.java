package org.netquorum.southbound;

import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.SwitchMessage.Meter;

/**
 * Collections that read and write the tables of a switch. They store nothing, and a change through
 * them reaches no controller.
 */
final class TableViews {
  private TableViews() {}

  /** Returns the rules of {@link SwitchTables#listRules} that pass {@code filter}, by match. */
  static Map<FlowMatch, FlowRule> viewRulesByMatch(SwitchTables tables, Predicate<FlowRule> filter) {
    return new MapView<>(
        () -> indexElements(tables.listRules().stream().filter(filter).toList(), FlowRule::match, rule -> rule),
        (_, rule) -> tables.putRule(rule),
        entry -> tables.loseRule(entry.getValue().getKey()));
  }

  /** Removing an entry deletes the meter, and so its rules. */
  static Map<Integer, Long> viewMeterRates(SwitchTables tables) {
    return new MapView<>(
        () -> indexElements(tables.listMeters(), Meter::meterId, Meter::rateKbps),
        (meterId, rateKbps) -> {
          var meter = tables.model.findMeter(meterId);
          tables.putMeter(meterId, rateKbps, meter == null ? 0 : meter.getBurstKilobits());
        },
        entry -> tables.model.deleteMeter(entry.getKey()));
  }

  /** Omits the meters without a burst size. A key must be that of an existing meter. */
  static Map<Integer, Long> viewMeterBursts(SwitchTables tables) {
    BiConsumer<Integer, Long> writer =
        (meterId, kilobits) -> tables.putMeter(meterId, tables.model.findMeter(meterId).getRateKbps(), kilobits);
    return new MapView<>(
        () -> indexElements(
            tables.listMeters().stream().filter(meter -> meter.burstKilobits() != 0).toList(),
            Meter::meterId,
            Meter::burstKilobits),
        writer,
        entry -> writer.accept(entry.getKey(), 0L));
  }

  /** Returns an element for each rule that passes {@code filter}. */
  static <E> List<E> viewRules(
      SwitchTables tables, Predicate<FlowRule> filter, Function<FlowRule, E> toElement, Function<E, FlowRule> toRule) {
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

  private static <E, K, V> Map<K, V> indexElements(List<E> elements, Function<E, K> toKey, Function<E, V> toValue) {
    Map<K, V> index = new LinkedHashMap<>();
    elements.forEach(element -> index.put(toKey.apply(element), toValue.apply(element)));
    return index;
  }

  private static final class MapView<K, V> extends AbstractMap<K, V> {
    private final Supplier<Map<K, V>> reader;
    private final BiConsumer<K, V> writer;
    private final Consumer<Entry<K, V>> remover;

    MapView(Supplier<Map<K, V>> reader, BiConsumer<K, V> writer, Consumer<Entry<K, V>> remover) {
      this.reader = reader;
      this.writer = writer;
      this.remover = remover;
    }

    @Override
    public V put(K key, V value) {
      V previous = get(key);
      writer.accept(key, value);
      return previous;
    }

    @Override
    public void replaceAll(BiFunction<? super K, ? super V, ? extends V> function) {
      reader.get().forEach((key, value) -> writer.accept(key, function.apply(key, value)));
    }

    @Override
    public void clear() {
      reader.get().entrySet().forEach(remover);
    }

    @Override
    public Set<Entry<K, V>> entrySet() {
      return new AbstractSet<>() {
        @Override
        public int size() {
          return reader.get().size();
        }

        @Override
        public Iterator<Entry<K, V>> iterator() {
          Iterator<Entry<K, V>> entries = reader.get().entrySet().iterator();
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
