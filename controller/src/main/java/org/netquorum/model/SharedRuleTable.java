package org.netquorum.model;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The shared {@link LabelRule}s to which a path refers, directly or through another rule. */
public interface SharedRuleTable {
  SharedRuleTable EMPTY =
      new SharedRuleTable() {
        @Override
        public @Nullable LabelRule findRule(int switchIndex, int label) {
          return null;
        }

        @Override
        public void forEachRule(int switchIndex, Consumer<LabelRule> action) {}

        @Override
        public int getRuleCount() {
          return 0;
        }
      };

  @Nullable LabelRule findRule(int switchIndex, int label);

  /** Visits the rules of one switch in no particular order. */
  void forEachRule(int switchIndex, Consumer<LabelRule> action);

  /** Returns the number of rules of all switches. */
  int getRuleCount();
}
