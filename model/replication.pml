/* Elections, replication, the two frontiers, restarts and confirmation. */

#ifdef NAIVE_COMMIT_QUORUM_JUMP
/* A LOWER entry switches (commit, election) from (M, M) to (M - 1, N - M + 2) in one step. */
#define HAS_ELECTION_QUORUM \
  (COUNT(counted_vote_set[candidate]) >= (HAS(raised_set, candidate) -> M : N - M + 2))
#define HAS_COMMIT_QUORUM(slot) (COUNT(counted_ack_set[slot]) >= (is_raised -> M : M - 1))
#else
#define HAS_ELECTION_QUORUM IS_QUORUM(counted_vote_set[candidate], confirmed_vote_set[candidate])
#define HAS_COMMIT_QUORUM(slot) IS_QUORUM(counted_ack_set[slot], confirmed_ack_set[slot])
#endif

inline set_role(controller_id, new_role) {
  role[controller_id] = new_role;
  confirmed_vote_set[controller_id] = 0;
  counted_vote_set[controller_id] = 0;
  booted_before_set[controller_id] = (new_role == CANDIDATE -> BIT(PROCESS_COUNT) - 1 : 0)
}

inline adopt_term(new_term) {
  if
  :: new_term > term[SELF] -> term[SELF] = new_term; voted_for[SELF] = 0; set_role(SELF, FOLLOWER)
  :: else
  fi
}

#ifdef NAIVE_VOTE_WITHOUT_INCARNATION
#define VOTE_FOR(c) (c + 1)
#define IS_VOTE_AVAILABLE(c) (voted_for[SELF] == 0 || voted_for[SELF] == VOTE_FOR(c))
#else
/* A repeated vote for one (controller, incarnation) changes nothing, so the name is not stored. */
#define VOTE_FOR(c) 1
#define IS_VOTE_AVAILABLE(c) (voted_for[SELF] == 0)
#endif

/* An unconfirmed vote counts only if that incarnation booted before the election began. */
inline record_vote(receiver) {
  voted_for[SELF] = VOTE_FOR(receiver);
#ifdef NAIVE_UNCONFIRMED_VOTE
  ADD(confirmed_vote_set[receiver], MEMBER(SELF), true);
#else
  ADD(confirmed_vote_set[receiver], MEMBER(SELF), IS_CONFIRMED(SELF));
#endif
  ADD(counted_vote_set[receiver], MEMBER(SELF),
      HAS(confirmed_vote_set[receiver], MEMBER(SELF)) || HAS(booted_before_set[receiver], SELF));

  /* The last vote elects at once: a leader that then does nothing stands for a delayed reply. */
  find_membership(log_term[receiver], log_length[receiver]);
  if
  :: HAS_ELECTION_QUORUM -> elect_candidate()
  :: else
  fi
}

/* A candidate may skip terms, which stands for failed elections. */
inline start_election() {
  select_value(append_term, term[SELF] + 1, MAX_TERM);
  d_step {
    adopt_term(append_term);
    set_role(SELF, CANDIDATE);
    printf("c%d is a candidate in term %d\n", SELF, term[SELF]);
    candidate = SELF;
    record_vote(candidate)
  }
}

/* The code also drops the requests and appends of a replaced process, which only removes steps. */
#define CAN_VOTE(c) \
  (MEMBER(c) != MEMBER(SELF) && role[c] == CANDIDATE && !IS_REFUSED_BY(c) && \
   (term[c] > term[SELF] || term[c] == term[SELF] && IS_VOTE_AVAILABLE(c)) && \
   LAST_SLOT(c) >= LAST_SLOT(SELF) && REACHES_FLOOR(c))

inline select_candidate() {
  if
  :: CAN_VOTE(0) -> candidate = 0
  :: CAN_VOTE(1) -> candidate = 1
  :: CAN_VOTE(2) -> candidate = 2
  :: PROCESS_COUNT > 3 && CAN_VOTE(3) -> candidate = 3
  :: PROCESS_COUNT > 4 && CAN_VOTE(4) -> candidate = 4
  :: PROCESS_COUNT > 5 && CAN_VOTE(5) -> candidate = 5
  :: PROCESS_COUNT > 6 && CAN_VOTE(6) -> candidate = 6
  :: PROCESS_COUNT > 7 && CAN_VOTE(7) -> candidate = 7
  fi
}

inline elect_candidate() {
  printf("c%d leads term %d\n", candidate, term[candidate]);
  CHECK(one_leader_per_term, !HAS(elected_terms, term[candidate]));
  ADD(elected_terms, term[candidate], true);
  set_role(candidate, LEADER);
  for (log_index : 1 .. log_length[candidate]) {
    ENTRY(term[candidate], log_index) = ENTRY(log_term[candidate], log_index)
  }
  term_length[term[candidate]] = log_length[candidate];
  inherited_set[term[candidate]] = requested_set
}

inline grant_vote() {
  d_step {
    printf("c%d votes for c%d\n", SELF, candidate);
    adopt_term(term[candidate]);
    record_vote(candidate)
  }
}

#ifdef NAIVE_EARLIER_TERM_COPIES
#define IS_COUNTABLE(index) true
#else
#define IS_COUNTABLE(index) (TERM_AT(term[SELF], index) == term[SELF])
#endif

/* An unconfirmed acknowledgement counts only from the entry that names the incarnation on. */
#ifdef NAIVE_ACK_OF_ENTRY_BEFORE_BOOT
#define WAS_CREATED_AFTER_BOOT(index) true
#else
#define WAS_CREATED_AFTER_BOOT(index) (confirmation_index > 0 && confirmation_index <= index)
#endif

/*
 * A reply counts with the status that it carried. The naive receiver keeps the reply of a
 * superseded incarnation, which was confirmed, and only raises its match index.
 */
#ifdef NAIVE_SUPERSEDED_REPLY
#define IS_ACK_CONFIRMED HAS(once_confirmed_set[term[SELF]], SELF)
#else
#define IS_ACK_CONFIRMED IS_CONFIRMED(SELF)
#endif

inline send_ack(match_index) {
#ifdef NAIVE_SUPERSEDED_REPLY
  ADD(once_confirmed_set[term[SELF]], SELF, IS_CONFIRMED(SELF));
#endif
  FIND_NEWEST(term[SELF], match_index, IS_OWN_CONFIRMATION);
  confirmation_index = found_index;
  for (log_index : 1 .. match_index) {
    ack_slot = SLOT(term[SELF], log_index);
#ifdef NAIVE_ACK_OF_REPLACED_PROCESS
    is_replaced = false;
#else
    /* Whoever counts this index holds at least the log through it. */
    find_replacement(SELF, term[SELF], log_index);
#endif
    if
    :: IS_COUNTABLE(log_index) && !is_replaced ->
       ADD(confirmed_ack_set[ack_slot], MEMBER(SELF), IS_ACK_CONFIRMED);
       ADD(counted_ack_set[ack_slot], MEMBER(SELF),
           IS_ACK_CONFIRMED || WAS_CREATED_AFTER_BOOT(log_index))
    :: else
    fi
  }
  skip
}

#define CAN_APPEND (role[SELF] == LEADER && log_length[SELF] < MAX_INDEX)

inline append_entry() {
  d_step {
    log_length[SELF]++;
    printf("c%d appends entry %d of kind %d\n", SELF, log_length[SELF], entry_kind);
    log_term[SELF] = term[SELF];
    term_length[term[SELF]] = log_length[SELF];
    ENTRY(term[SELF], log_length[SELF]) = term[SELF] * 16 + entry_kind;
    send_ack(log_length[SELF])
  }
}

/* An append may be delayed for ever: any prefix of the log of any term that is not older. */
#define CAN_ACCEPT(term_id) \
  (term_id <= MAX_TERM && term_id >= term[SELF] && term_length[term_id] > 0)

inline select_append() {
  if
  :: CAN_ACCEPT(1) -> append_term = 1
  :: CAN_ACCEPT(2) -> append_term = 2
  :: CAN_ACCEPT(3) -> append_term = 3
  :: CAN_ACCEPT(4) -> append_term = 4
  fi;
  select_value(append_length, 1, term_length[append_term])
}

inline accept_append() {
  d_step {
    printf("c%d acknowledges index %d in term %d\n", SELF, append_length, append_term);
    adopt_term(append_term);
    if
    :: role[SELF] == CANDIDATE -> set_role(SELF, FOLLOWER)
    :: else
    fi;
    if
    :: log_length[SELF] < append_length ||
       ENTRY(log_term[SELF], append_length) != ENTRY(append_term, append_length) ->
       log_term[SELF] = TERM_AT(append_term, append_length);
       log_length[SELF] = append_length
    :: else
    fi;
    send_ack(append_length)
  }
}

/* Both frontiers advance as soon as the acknowledgements exist, before anyone can know it. */
inline advance_frontiers() {
  for (term_id : 1 .. MAX_TERM) {
    for (log_index : 1 .. term_length[term_id]) {
      find_configuration(term_id, log_index);
      find_membership(term_id, log_index);
      if
      :: HAS_COMMIT_QUORUM(SLOT(term_id, log_index)) ->
         common_index = (log_index < commit_index -> log_index : commit_index);
         CHECK(committed_entries_survive,
               ENTRY(term_id, common_index) == ENTRY(commit_term, common_index));
         if
         :: log_index > commit_index -> commit_term = term_id; commit_index = log_index
         :: else
         fi;
         if
         :: log_index > visible_index &&
            IS_MAJORITY(confirmed_ack_set[SLOT(term_id, log_index)]) &&
            (!is_raised || COUNT(confirmed_ack_set[SLOT(term_id, log_index)]) >= RAISED_W) ->
            visible_index = log_index
         :: else
         fi
      :: else
      fi;
      if
      :: log_index <= visible_index && ENTRY(term_id, log_index) == ENTRY(commit_term, log_index) ->
         /* These can have no further effect; clearing them merges equivalent states. */
         confirmed_ack_set[SLOT(term_id, log_index)] = 0;
         counted_ack_set[SLOT(term_id, log_index)] = 0
      :: else
      fi
    }
  }
  FIND_NEWEST(commit_term, visible_index, IS_WRITE);
  visible_write_index = found_index;

  confirmable_set = 0;
  for (node_id : 0 .. PROCESS_COUNT - 1) {
    for (log_index : 1 .. commit_index) {
      if
      :: !IS_CONFIRMED(node_id) && log_index <= log_length[node_id] &&
         ENTRY(log_term[node_id], log_index) == ENTRY(commit_term, log_index) &&
         KIND_AT(commit_term, log_index) == CONFIRM + incarnation[node_id] ->
         confirmable_set = confirmable_set | BIT(node_id)
      :: else
      fi
    }
  }
  skip
}

/*
 * An old disk is an empty one that then receives delayed appends. A membership record refuses some
 * of those, so with one the disk also keeps any prefix of its log.
 */
inline erase_disk() {
  select_value(append_length, 0, HAS(recorded_set, SELF) * log_length[SELF]);
  d_step {
    printf("c%d loses its disk after index %d\n", SELF, append_length);
#ifdef NAIVE_FLOOR_WITHOUT_TERM
    term[SELF] = 0;
#else
    term[SELF] = floor_slot[SELF] / (MAX_INDEX + 1);
#endif
    voted_for[SELF] = 0;
    log_term[SELF] = TERM_AT(log_term[SELF], append_length);
    log_length[SELF] = append_length;
    adopt_term(log_term[SELF]);
    rolled_back_set = rolled_back_set | BIT(MEMBER(SELF))
  }
}

inline reset_memory() {
  set_role(SELF, FOLLOWER);
  end_lease()
}

inline restart_controller() {
  d_step {
    boot_count++;
    printf("c%d boots as incarnation %d\n", SELF, boot_count);
    incarnation[SELF] = boot_count;
    confirmation_slot[SELF] = 0;
    ADD(duplicate_boots[MEMBER(SELF)], boot_count, IS_DUPLICATED(SELF));
#ifndef NAIVE_VOTE_AFTER_LATE_BOOT
    for (node_id : 0 .. PROCESS_COUNT - 1) {
      REMOVE(booted_before_set[node_id], SELF)
    }
#endif
    reset_memory()
  }
}

#define CAN_CONFIRM HAS(confirmable_set, SELF)

inline confirm_incarnation() {
  d_step {
    printf("c%d is confirmed\n", SELF);
    if
    :: IS_DUPLICATED(SELF) ->
       found_index = 1;
       do
       :: !IS_OWN_CONFIRMATION(KIND_AT(commit_term, found_index)) -> found_index++
       :: else -> break
       od;
       confirmation_slot[SELF] = POSITION(commit_term, found_index)
    :: else -> REMOVE(rolled_back_set, SELF)
    fi;
    incarnation[SELF] = 0
  }
}
