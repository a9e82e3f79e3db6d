/* One change from OLD_SET to NEW_SET through joint consensus, and the vote floor. */

#define IS_MEMBERSHIP(kind) (kind == JOINT || kind == FINAL)

/* Sets membership_kind and found_index from the last membership entry of a log. */
inline find_membership(source_term, length) {
#if CHANGING_MEMBERS
  FIND_NEWEST(source_term, length, IS_MEMBERSHIP);
  membership_kind = (found_index == 0 -> INITIAL : KIND_AT(source_term, found_index))
#else
  membership_kind = INITIAL
#endif
}

#ifdef NAIVE_CONFIRMED_HALF
#define CONFIRMED_QUORUM(group) (MINORITY(group) + 1)
#else
#define CONFIRMED_QUORUM(group) MAJORITY(group)
#endif

#define IS_GROUP_QUORUM(group, counted_set, confirmed_set) \
  (COUNT(counted_set & group) >= MAJORITY(group) && \
   (COUNT(confirmed_set & group) >= CONFIRMED_QUORUM(group) || \
    COUNT(counted_set & group) > MINORITY(group) + TOLERATED(group) && \
    (COUNT(counted_set & group) > MAJORITY(group) || (counted_set & group) == group || \
     TOLERATED(group) == 0 || BARE_MAJORITY)))

/* Both use membership_kind. */
#define IS_QUORUM(counted_set, confirmed_set) \
  ((membership_kind == FINAL || IS_GROUP_QUORUM(OLD_SET, counted_set, confirmed_set)) && \
   (membership_kind == INITIAL || IS_GROUP_QUORUM(NEW_SET, counted_set, confirmed_set)))
#define IS_MAJORITY(set) IS_QUORUM(set, set)

inline collect_memberships() {
  initial_set = 0;
  committed_joint_set = 0;
  for (node_id : 0 .. PROCESS_COUNT - 1) {
    find_membership(log_term[node_id], log_length[node_id]);
    ADD(initial_set, node_id, membership_kind == INITIAL);
    ADD(committed_joint_set, node_id,
        membership_kind == JOINT && found_index <= commit_index &&
        ENTRY(log_term[node_id], found_index) == ENTRY(commit_term, found_index))
  }
  skip
}

#define CAN_ENTER_JOINT (CHANGING_MEMBERS && HAS(initial_set, SELF))
#define CAN_LEAVE_JOINT HAS(committed_joint_set, SELF)

#define LAST_SLOT(node_id) SLOT(log_term[node_id], log_length[node_id])
#ifdef NAIVE_NO_VOTE_FLOOR
#define REACHES_FLOOR(node_id) true
#elif defined(NAIVE_FLOOR_ONLY_AT_CANDIDATE)
#define REACHES_FLOOR(node_id) (node_id != SELF || LAST_SLOT(SELF) >= floor_slot[SELF])
#else
#define REACHES_FLOOR(node_id) (LAST_SLOT(node_id) >= floor_slot[SELF])
#endif

/* A removed member may campaign, since it need not know that its removal is committed. */
#define CAN_CAMPAIGN \
  (term[SELF] < MAX_TERM && HAS(CANDIDATE_SET, SELF) && REACHES_FLOOR(SELF) && \
   (HAS(OLD_SET, MEMBER(SELF)) || !HAS(initial_set, SELF)))

/* A controller learns of a committed membership at any time, from its log or from a peer. */
#define CAN_RECORD(index) \
  (index <= commit_index && IS_MEMBERSHIP(KIND_AT(commit_term, index)) && \
   POSITION(commit_term, index) > floor_slot[SELF])

inline select_membership() {
  if
  :: CAN_RECORD(1) -> append_length = 1
  :: CAN_RECORD(2) -> append_length = 2
  :: CAN_RECORD(3) -> append_length = 3
  :: CAN_RECORD(4) -> append_length = 4
  fi
}

inline record_membership() {
  d_step {
    printf("c%d records the membership at index %d\n", SELF, append_length);
    floor_slot[SELF] = POSITION(commit_term, append_length);
    ADD(recorded_set, SELF, true);
#ifndef NAIVE_FLOOR_WITHOUT_TERM
    adopt_term(TERM_AT(commit_term, append_length))
#endif
  }
}

inline erase_membership_record() {
  d_step {
    printf("c%d loses its membership record\n", SELF);
    floor_slot[SELF] = 0;
    REMOVE(recorded_set, SELF)
  }
}

/*
 * The fault assumption. The new members have at most S rollbacks. The old members may have any
 * number, once each of their majorities includes a record of the change.
 */
#define ARE_FAULTS_TOLERATED(rolled_back, recorded) \
  (COUNT((rolled_back) & NEW_SET) <= TOLERATED(NEW_SET) && \
   (COUNT((rolled_back) & OLD_SET) <= TOLERATED(OLD_SET) || \
    COUNT((recorded) & OLD_SET) > MINORITY(OLD_SET)))
#define CAN_ROLL_BACK ARE_FAULTS_TOLERATED(rolled_back_set | BIT(MEMBER(SELF)), recorded_set)
#define CAN_ERASE_RECORD \
  (HAS(recorded_set, SELF) && ARE_FAULTS_TOLERATED(rolled_back_set, recorded_set & ~BIT(SELF)))
