/* Bounds, state and properties. */

#ifndef N
#define N 3 /* Controllers; at most 8, duplicates included. */
#endif
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_INDEX
#define MAX_INDEX 2
#endif
#ifndef MAX_BOOTS
#define MAX_BOOTS 0 /* Restarts of all controllers together; at most 3. */
#endif
#ifndef RESIZING
#define RESIZING 1 /* 0 disables configuration entries and leases. */
#endif
#ifndef START_RAISED
#define START_RAISED 0 /* 1 starts at RAISED_W. */
#endif
#ifndef RAISED_W
#define RAISED_W N
#endif
#ifndef OLD_SET
#define OLD_SET (BIT(N) - 1) /* The initial members. */
#endif
#ifndef NEW_SET
#define NEW_SET (BIT(N) - 1) /* The members after the change, if they differ. */
#endif
#ifndef RESTART_SET
#define RESTART_SET 255 /* The processes that may restart. */
#endif
#ifndef CANDIDATE_SET
#define CANDIDATE_SET 255 /* The processes that may campaign. */
#endif
#ifndef RUNTIME_RECORD
#define RUNTIME_RECORD 0 /* 1 adds restarts that keep the runtime record. */
#endif
#ifndef DUPLICATE
#define DUPLICATE 0 /* The last 1 or 2 members each have a second process on another host. */
#endif
#ifndef BARE_MAJORITY
#define BARE_MAJORITY 0 /* 1 adds the quorums of N - M + 1 + S members that do not exceed M. */
#endif
#define BIT(node_id) (1 << (node_id))
#define CHANGING_MEMBERS (OLD_SET != NEW_SET)
#define PROCESS_COUNT (N + DUPLICATE)
#define MEMBER(process_id) ((process_id) - DUPLICATE * ((process_id) >= N))
#define IS_DUPLICATED(process_id) ((process_id) >= N - DUPLICATE)
#if RESIZING + (DUPLICATE > 0) + CHANGING_MEMBERS > 1
#error "RESIZING, DUPLICATE and a membership change cannot be combined"
#endif
#define M (N / 2 + 1)
#ifdef NAIVE_READ_BELOW_MAJORITY
#define UNLEASED_R (N - M + 1)
#else
#define UNLEASED_R M
#endif
#define LEASED_R (N - RAISED_W + 1)
#ifndef S
#define S (N / 2) /* Controllers that may be rolled back and unconfirmed at the same time. */
#endif

/* A _set variable has one bit per controller. */
#define SELF _pid
#define HAS(set, node_id) (((set) >> (node_id)) & 1)
#define COUNT_FIVE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#if PROCESS_COUNT > 5
#define COUNT(set) (COUNT_FIVE(set) + HAS(set, 5) + HAS(set, 6) + HAS(set, 7))
#else
#define COUNT(set) COUNT_FIVE(set)
#endif
#define ADD(set, node_id, condition) set = set | ((condition) << (node_id))
#define REMOVE(set, node_id) set = set & ~BIT(node_id)
#define MAJORITY(group) (COUNT(group) / 2 + 1)
#define MINORITY(group) ((COUNT(group) - 1) / 2)
#define TOLERATED(group) (S < COUNT(group) / 2 -> S : COUNT(group) / 2)

/* Entry kinds. Only WRITE touches the key that is read. CONFIRM + b names incarnation b. */
#define WRITE 0
#define RAISE 1
#define LOWER 2
#define JOINT 3
#define FINAL 4
#define CONFIRM 5
#define INITIAL 0 /* As a membership_kind: the log has neither JOINT nor FINAL. */

/*
 * A leader only appends, so every log is a prefix of the log of one term. Entry 0 stands for
 * a snapshot of term 1 that is visible. A log is named by (term_id, length).
 * An entry is its term * 16 + its kind.
 */
#define SLOT(term_id, log_index) ((term_id) * (MAX_INDEX + 1) + (log_index))
#define SLOT_COUNT ((MAX_TERM + 1) * (MAX_INDEX + 1))
#define ENTRY(term_id, log_index) entries[SLOT(term_id, log_index)]
#define TERM_AT(term_id, log_index) (ENTRY(term_id, log_index) / 16)
#define KIND_AT(term_id, log_index) (ENTRY(term_id, log_index) % 16)
#define POSITION(term_id, log_index) SLOT(TERM_AT(term_id, log_index), log_index)
byte entries[SLOT_COUNT];
byte term_length[MAX_TERM + 1];
byte elected_terms = BIT(1);

/* Every acknowledgement ever sent, by (term, index). Any leader or relay may count any of them. */
byte confirmed_ack_set[SLOT_COUNT];
byte counted_ack_set[SLOT_COUNT];

/* The highest frontiers that any controller can know; each lies in the log of commit_term. */
byte commit_term, commit_index, visible_index, visible_write_index;

/* Disks. voted_for is 0 before a vote. Controller 0 starts as the leader of term 1. */
byte term[PROCESS_COUNT] = 1;
byte voted_for[PROCESS_COUNT] = 1;
byte log_term[PROCESS_COUNT], log_length[PROCESS_COUNT];

/* Membership records: the position of a committed membership entry, or 0. */
byte floor_slot[PROCESS_COUNT], recorded_set;

/* Runtime records of the duplicated member: the position of the entry that confirmed the host. */
byte confirmation_slot[PROCESS_COUNT];

/* Memory. */
#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
byte role[PROCESS_COUNT] = { LEADER, FOLLOWER };
byte incarnation[PROCESS_COUNT]; /* The boot number while unconfirmed, otherwise 0. */
byte confirmed_vote_set[PROCESS_COUNT], counted_vote_set[PROCESS_COUNT];
byte booted_before_set[PROCESS_COUNT];
byte boot_count;
byte duplicate_boots[N]; /* One bit per boot number of a duplicated member. */
byte rolled_back_set; /* A duplicated member never leaves it. */
byte once_confirmed_set[MAX_TERM + 1]; /* Only for NAIVE_SUPERSEDED_REPLY. */
#define IS_CONFIRMED(node_id) (incarnation[node_id] == 0)

/* Leases. A lease runs from its request, and ends at any later step. */
byte lease_term[PROCESS_COUNT]; /* The term of the leader that was asked, or 0. */
byte round_reply_set[PROCESS_COUNT];
byte requested_set, granted_set;
byte inherited_set[MAX_TERM + 1]; /* Leases that were running when the term's leader was elected. */
bit lease_was_granted;

/* By log_index: the stale replies to a read that began when the write there became visible. */
byte stale_reply_set[MAX_INDEX + 1], stale_leased_reply_set[MAX_INDEX + 1];

/*
 * The same by the index that confirmed the responder of each duplicated member: the stale replies
 * that replace neither. An index that equals write_index stands for no responder.
 */
#define REPLY_SLOT(write_index, last_index, other_index) \
  (((write_index - 1) * (MAX_INDEX + 1) + last_index) * (MAX_INDEX + 1) + other_index)
#if DUPLICATE
byte compatible_reply_set[REPLY_SLOT(MAX_INDEX + 1, 0, 0)];
#endif

/* Parameters of the current step; 0 between steps. */
byte candidate, append_term, append_length, entry_kind;

/* Scratch variables, used only inside a d_step. They become C globals of the verifier. */
hidden byte term_id, log_index, node_id, peer_id, ack_slot, common_index, found_index;
hidden byte is_raised, is_replaced, membership_kind, confirmation_index, other_index;
hidden byte is_compatible, member_id;

/* The skip keeps the loop's exit from jumping into a following d_step, which Spin rejects. */
inline select_value(variable, minimum, maximum) {
  variable = minimum;
  do
  :: variable < maximum -> variable++
  :: break
  od;
  skip
}

/* Sets found_index to the newest entry of the log (source_term, length) that meets condition. */
#define FIND_NEWEST(source_term, length, condition) \
  found_index = length; \
  do \
  :: found_index > 0 && !(condition(KIND_AT(source_term, found_index))) -> found_index-- \
  :: else -> break \
  od
#define IS_WRITE(kind) (kind == WRITE)
#define IS_CONFIGURATION(kind) (kind == RAISE || kind == LOWER)
#define IS_OWN_CONFIRMATION(kind) (kind == CONFIRM + incarnation[SELF])

/* Sets is_raised and found_index from the last configuration at or before index length. */
inline find_configuration(source_term, length) {
  FIND_NEWEST(source_term, length, IS_CONFIGURATION);
  is_raised = (found_index == 0 -> START_RAISED : KIND_AT(source_term, found_index) == RAISE)
}

/* Derived from the state after every step, because a guard cannot contain a loop. */
byte raised_set = START_RAISED * (BIT(N) - 1); /* The newest configuration is a raise. */
byte grantor_terms; /* Terms whose leader may grant leases. */
byte confirmable_set; /* Unconfirmed controllers that hold their committed confirmation. */
byte initial_set = BIT(PROCESS_COUNT) - 1; /* The log has no membership entry. */
byte committed_joint_set; /* The newest membership entry is JOINT, and committed. */
byte refusing_set[PROCESS_COUNT]; /* The processes whose log replaces this one. */

/* A failed assertion prints its expression, so each property has a variable of its name. */
hidden byte one_leader_per_term, committed_entries_survive, reads_are_linearizable, goal_unreached;
#define CHECK(property, condition) property = (condition); assert(property)

inline check_properties() {
  for (term_id : commit_term + 1 .. MAX_TERM) {
    CHECK(committed_entries_survive,
          !HAS(elected_terms, term_id) ||
          ENTRY(term_id, commit_index) == ENTRY(commit_term, commit_index))
  }
  for (log_index : 1 .. visible_index) {
    CHECK(reads_are_linearizable,
          COUNT(stale_reply_set[log_index]) < UNLEASED_R &&
          COUNT(stale_leased_reply_set[log_index]) < LEASED_R)
  }

  /* A REACH_ switch asserts that its goal is unreachable, so the counterexample is a witness. */
#if defined(REACH_LEASED_READ)
  /* R leased controllers hold exactly the visible log, so a read of them does not wait. */
  found_index = 0;
  for (node_id : 0 .. N - 1) {
    found_index = found_index + (HAS(granted_set, node_id) && log_length[node_id] == visible_index)
  }
  CHECK(goal_unreached, !(visible_write_index > 0 && found_index >= LEASED_R));
#elif defined(REACH_WRITE_AFTER_LOWERING)
  find_configuration(commit_term, visible_write_index);
  CHECK(goal_unreached, !(lease_was_granted && found_index > 0 && !is_raised && commit_term > 1));
#elif defined(REACH_WRITE_AFTER_RECOVERY)
  /* At W = N, a write after the confirmation entry needs the restarted controller. */
  CHECK(goal_unreached,
        !(visible_write_index == 2 && KIND_AT(commit_term, 1) > CONFIRM && commit_term > 1));
#elif defined(REACH_LEADER_AFTER_CHANGE)
  /* A controller that joined leads although a majority of the old members is rolled back. */
  CHECK(goal_unreached,
        !(role[N - 1] == LEADER && COUNT(rolled_back_set & OLD_SET) >= MAJORITY(OLD_SET)));
#elif defined(REACH_DUPLICATE_LEADS)
  CHECK(goal_unreached, !(role[N] == LEADER && IS_CONFIRMED(N) && IS_CONFIRMED(MEMBER(N))));
#endif
  skip
}
