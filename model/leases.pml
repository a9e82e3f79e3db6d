/* Resizing, read leases and the read. */

#define IS_RAISED HAS(raised_set, SELF)
#define CAN_RAISE (RESIZING && !IS_RAISED)

/* Lowering waits for the leader's own grants, and for one lease duration after its election. */
#ifdef NAIVE_LOWERING_BEFORE_LEASES_END
#define ARE_OWN_LEASES_ENDED true
#else
#define HOLDS_OWN_GRANT(node_id) \
  (node_id < N && HAS(granted_set, node_id) && lease_term[node_id] == term[SELF])
#define ARE_OWN_LEASES_ENDED \
  !(HOLDS_OWN_GRANT(0) || HOLDS_OWN_GRANT(1) || HOLDS_OWN_GRANT(2) || HOLDS_OWN_GRANT(3) || \
    HOLDS_OWN_GRANT(4))
#endif
#ifdef NAIVE_NEW_LEADER_LOWERS_AT_ONCE
#define ARE_INHERITED_LEASES_ENDED true
#else
#define ARE_INHERITED_LEASES_ENDED (inherited_set[term[SELF]] == 0)
#endif
#define CAN_LOWER (RESIZING && IS_RAISED && ARE_OWN_LEASES_ENDED && ARE_INHERITED_LEASES_ENDED)

/* One read needs only LEASED_R leases, and any further lease can only delay a lowering. */
#define CAN_REQUEST_LEASE \
  (RESIZING && IS_CONFIRMED(SELF) && lease_term[SELF] == 0 && HAS(elected_terms, term[SELF]) && \
   COUNT(requested_set) < LEASED_R)

inline request_lease() {
  d_step {
    printf("c%d requests a lease in term %d\n", SELF, term[SELF]);
    lease_term[SELF] = term[SELF];
    ADD(requested_set, SELF, true)
  }
}

#ifdef NAIVE_UNCONFIRMED_LEASE_ROUND
#define CAN_ANSWER_ROUND(node_id) true
#else
#define CAN_ANSWER_ROUND(node_id) IS_CONFIRMED(node_id)
#endif
#ifdef NAIVE_LEASE_BEFORE_RAISE_IS_VISIBLE
#define IS_RAISE_VISIBLE (found_index <= commit_index)
#else
#define IS_RAISE_VISIBLE (found_index <= visible_index)
#endif

/* Every controller that can answer the round of a request does, since replies only enable steps. */
inline collect_round_replies() {
  raised_set = 0;
  grantor_terms = 0;
  for (node_id : 0 .. N - 1) {
    for (peer_id : 0 .. N - 1) {
      if
      :: HAS(requested_set & ~granted_set, node_id) &&
         term[peer_id] <= lease_term[node_id] && CAN_ANSWER_ROUND(peer_id) ->
         round_reply_set[node_id] = round_reply_set[node_id] | BIT(peer_id)
      :: else
      fi
    }
    if
    :: COUNT(round_reply_set[node_id]) >= M -> round_reply_set[node_id] = BIT(N) - 1
    :: else
    fi;
    find_configuration(log_term[node_id], log_length[node_id]);
    ADD(raised_set, node_id, is_raised);
    if
    :: role[node_id] == LEADER && is_raised && IS_RAISE_VISIBLE &&
       ENTRY(log_term[node_id], found_index) == ENTRY(commit_term, found_index) ->
#ifdef NAIVE_LEASE_BEFORE_OWN_TERM_COMMIT
       grantor_terms = grantor_terms | BIT(term[node_id])
#else
       ADD(grantor_terms, 1, term[node_id] == 1);
       for (log_index : 1 .. commit_index) {
         ADD(grantor_terms, term[node_id], TERM_AT(commit_term, log_index) == term[node_id])
       }
#endif
    :: else
    fi
  }
  skip
}

#define CAN_RECEIVE_LEASE \
  (COUNT(round_reply_set[SELF]) >= M && HAS(grantor_terms, lease_term[SELF]))

inline receive_lease() {
  d_step {
    printf("c%d receives its lease\n", SELF);
    granted_set = granted_set | BIT(SELF);
    round_reply_set[SELF] = 0;
#if defined(NAIVE_READER_KEEPS_OLD_R) || defined(REACH_WRITE_AFTER_LOWERING)
    lease_was_granted = true
#endif
  }
}

/* Expiry, return or restart. A leader that waits for a lease duration waits for this step. */
inline end_lease() {
  d_step {
    printf("c%d has no lease\n", SELF);
    lease_term[SELF] = 0;
    round_reply_set[SELF] = 0;
    REMOVE(requested_set, SELF);
    REMOVE(granted_set, SELF);
    for (term_id : 1 .. MAX_TERM) {
      REMOVE(inherited_set[term_id], SELF)
    }
    skip
  }
}

#ifdef NAIVE_READER_KEEPS_OLD_R
#define IS_LEASED(node_id) lease_was_granted
#else
#define IS_LEASED(node_id) HAS(granted_set, node_id)
#endif
#ifdef NAIVE_UNCONFIRMED_READ_REPLY
#define CAN_ANSWER_READ(node_id) true
#else
#define CAN_ANSWER_READ(node_id) IS_CONFIRMED(node_id)
#endif

#ifdef NAIVE_READ_REPLY_OF_REPLACED_PROCESS
#define IS_COMPATIBLE_WITH(slot) true
#else
#define IS_COMPATIBLE_WITH(slot) (POSITION(log_term[node_id], found_index) <= slot)
#endif

/* Clears is_compatible unless the reply of node_id fits the responder of a duplicated member. */
inline check_responder(duplicated_id, confirming_index) {
  member_id = duplicated_id;
  FIND_NEWEST(log_term[node_id], log_length[node_id], NAMES_DUPLICATE);
  is_compatible = is_compatible &&
      (MEMBER(node_id) == member_id
           -> confirming_index < log_index &&
              confirmation_slot[node_id] == POSITION(commit_term, confirming_index)
           : confirming_index == log_index ||
             IS_COMPATIBLE_WITH(POSITION(commit_term, confirming_index)))
}

/*
 * The reader discards a reply of a duplicated member if any other reply replaces its sender.
 * A process that lacks the write at log_index was confirmed by an earlier entry.
 */
inline add_unleased_reply() {
#if DUPLICATE
  for (confirmation_index : 0 .. log_index - (DUPLICATE == 1)) {
    for (other_index : 0 .. (DUPLICATE - 1) * log_index) {
      is_compatible = true;
      check_responder(N - 1, confirmation_index);
#if DUPLICATE > 1
      check_responder(N - 2, other_index);
#endif
      ack_slot = REPLY_SLOT(log_index, confirmation_index, other_index);
      ADD(compatible_reply_set[ack_slot], MEMBER(node_id), is_compatible);
      CHECK(reads_are_linearizable, COUNT(compatible_reply_set[ack_slot]) < UNLEASED_R)
    }
  }
#endif
  ADD(stale_reply_set[log_index], node_id, node_id < N - DUPLICATE)
}

/*
 * A reply is the (term, index) of the newest write. It is stale for the write at log_index if a
 * reader whose visible index is log_index - 1 would not wait. Each controller answers whenever its
 * reply would be stale, so a read can miss that write exactly if R controllers have done so.
 */
inline collect_read_replies() {
  for (node_id : 0 .. PROCESS_COUNT - 1) {
    FIND_NEWEST(log_term[node_id], log_length[node_id], IS_WRITE);
    for (log_index : 1 .. visible_index) {
      if
      :: KIND_AT(commit_term, log_index) == WRITE && CAN_ANSWER_READ(node_id) &&
         (found_index < log_index ||
          TERM_AT(commit_term, log_index - 1) > TERM_AT(log_term[node_id], found_index)) ->
         add_unleased_reply();
         ADD(stale_leased_reply_set[log_index], node_id, IS_LEASED(node_id))
      :: else
      fi
    }
  }
  skip
}
