/*
 * INSTALLED after one commit: direct notices, the waits of readers, and supersession.
 * docs/model.md lists the abstractions; checks.txt lists the bounds and the NAIVE_ switches.
 *
 * The log is the sequence of committed decisions, which strong_classes.pml shows to be unique and
 * durable. Each position holds the resulting state of all records. A decision's sequence number is
 * its position, and a controller is a position that it has applied.
 */
#ifndef KEYS
#define KEYS 1
#endif
#ifndef MAX_WRITES
#define MAX_WRITES 2
#endif
#ifndef MAX_CONFIRMATIONS
#define MAX_CONFIRMATIONS 2
#endif
#define POINT 0
#define PAGE 1
#define LINKS 2
#ifndef READER
#define READER POINT
#endif

/* One position is left for the reader's supersession. */
#define POSITIONS (MAX_WRITES + MAX_CONFIRMATIONS + 2)
#define AT(position, key) records[(position) * KEYS + (key)]
#define BIT(number) (1 << (number))
#define HAS(mask, number) (((mask) & BIT(number)) != 0)
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define IS_SETTLED(position, key) (AT(position, key).confirmed == AT(position, key).revision)
#define MAY_NOTIFY(position, key) \
  (AT(position, key).notice != 0 && AT(position, key).notice == AT(position, key).revision)
/* Orders the pairs (revision, state). */
#define RANK(revision, installed) (2 * (revision) + (installed))

typedef Record {
  unsigned revision : 4;
  unsigned confirmed : 4;  /* The last revision whose confirmation is logged. */
  unsigned notice : 4;     /* The last revision that a notice may answer; 0 once settled. */
  unsigned superseded : 4;
  bit retiring;            /* A shrink's bandwidth is still booked. */
  unsigned prior_rank : 5  /* For pages: replied_rank when the last write of any key began. */
}

Record records[POSITIONS * KEYS];
byte last_position, visible_position;
byte write_count, confirmation_count;

/* Sets of revisions. */
short installed_revisions;  /* The ingress switch has reflected them. */
short notified_revisions;   /* Their notice was sent. */
short waiting_revisions;    /* Their writer waits for INSTALLED. */
short shrink_revisions;

/* What clients have been told. */
byte replied_rank[KEYS];
byte replied_shrink[KEYS];
byte last_write[KEYS];

/* The reader: what was told before it began, and the positions that it uses. */
byte required_rank[KEYS];
byte required_shrink[KEYS];
byte snapshot_position, applied_position;
byte awaited_keys;
bool are_all_confirmed, has_proposed;
byte supersession_position;

byte key, position, revision;
bool asks_notice, shrinks;
hidden byte slot;
hidden byte states_never_go_backwards, installed_is_true;
hidden byte freed_bandwidth_stays_free, own_revision_is_accepted, supersession_ends_wait, goal_unreached;

inline select_key() {
  if
  :: key = 0
  :: KEYS > 1 -> key = 1
  fi
}

/* Selects a position from minimum up to the end of the log. */
inline select_position(minimum) {
  position = minimum;
  do
  :: position < last_position -> position++
  :: break
  od
}

inline append_decision() {
  last_position++;
  for (slot : 0 .. KEYS - 1) {
    AT(last_position, slot).revision = AT(last_position - 1, slot).revision;
    AT(last_position, slot).confirmed = AT(last_position - 1, slot).confirmed;
    AT(last_position, slot).notice = AT(last_position - 1, slot).notice;
    AT(last_position, slot).superseded = AT(last_position - 1, slot).superseded;
    AT(last_position, slot).retiring = AT(last_position - 1, slot).retiring;
    AT(last_position, slot).prior_rank = AT(last_position - 1, slot).prior_rank
  }
}

inline decide_write() {
  d_step {
    write_count++;
    append_decision();
    AT(last_position, key).revision = last_position;
    AT(last_position, key).superseded = 0;
    last_write[key] = last_position;
#if READER == PAGE
    for (slot : 0 .. KEYS - 1) {
      AT(last_position, slot).prior_rank = replied_rank[slot]
    };
#endif
#ifdef NAIVE_LATER_WRITE_CLEARS_NOTICE
    AT(last_position, key).notice = 0;
#endif
    if
    :: asks_notice ->
       AT(last_position, key).notice = last_position;
       waiting_revisions = waiting_revisions | BIT(last_position)
    :: else
    fi;
    if
    :: shrinks ->
       AT(last_position, key).retiring = true;
       shrink_revisions = shrink_revisions | BIT(last_position)
    :: else
    fi
  }
}

inline decide_confirmation() {
  d_step {
    confirmation_count++;
    append_decision();
    AT(last_position, key).confirmed = revision;
    if
    :: IS_SETTLED(last_position, key) ->
       AT(last_position, key).notice = 0;
       AT(last_position, key).retiring = false
    :: else
    fi
  }
}

/* One decision gives every record of the range that has an open notice a new revision. */
inline decide_supersession() {
  d_step {
    append_decision();
    supersession_position = last_position;
    for (slot : 0 .. KEYS - 1) {
      if
      :: MAY_NOTIFY(last_position, slot) ->
#ifndef NAIVE_ONLY_NEW_REVISION_MATCHES
         AT(last_position, slot).superseded = AT(last_position, slot).revision;
#endif
#ifdef NAIVE_SUPERSESSION_KEEPS_REVISION
         AT(last_position, slot).notice = 0
#else
         AT(last_position, slot).revision = last_position;
#ifdef NAIVE_SUPERSESSION_OPENS_NOTICE
         AT(last_position, slot).notice = last_position;
#endif
         /* The writer also waits for the new revision. */
         waiting_revisions = waiting_revisions | BIT(last_position)
#endif
      :: else
      fi
    };
    skip
  }
}

/* The ingress owner has applied `position`. It may be arbitrarily far behind. */
inline install_revision() {
  d_step {
    revision = AT(position, key).revision;
    installed_revisions = installed_revisions | BIT(revision);
    if
    :: MAY_NOTIFY(position, key) -> notified_revisions = notified_revisions | BIT(revision)
#ifdef NAIVE_NOTICE_ANSWERS_SUPERSESSION
    :: AT(position, key).superseded != 0 -> notified_revisions = notified_revisions | BIT(revision)
#endif
    :: else
    fi
  }
}

/* The origin need not have applied anything after the write, such as its supersession. */
inline reply_on_notice() {
  d_step {
    waiting_revisions = waiting_revisions & ~BIT(revision);
    replied_rank[key] = MAX(replied_rank[key], RANK(revision, 1));
    if
    :: HAS(shrink_revisions, revision) -> replied_shrink[key] = MAX(replied_shrink[key], revision)
    :: else
    fi;
#ifdef REACH_REPLY_BEFORE_CONFIRMATION
    goal_unreached = confirmation_count > 0; assert(goal_unreached)
#endif
  }
}

#ifdef NAIVE_REPLY_BEFORE_VISIBLE
#define MAY_REPLY true
#else
#define MAY_REPLY (revision <= visible_position)
#endif

/*
 * Any earlier reader may have caused a supersession. A page read needs its own, and the log has room
 * for only one.
 */
#define MAY_SUPERSEDE (supersession_position == 0 && (has_proposed || READER != PAGE))

inline finish_step() {
  d_step {
    for (slot : 0 .. KEYS - 1) {
      own_revision_is_accepted = last_write[slot] == AT(last_position, slot).revision ||
        last_write[slot] == AT(last_position, slot).superseded;
      assert(own_revision_is_accepted)
    };
    key = 0; position = 0; revision = 0; asks_notice = false; shrinks = false
  }
}

/* The leader, the ingress owners and the origins. A step that is never taken is a crash or a loss. */
active proctype cluster() {
  do
  :: atomic {
       if
       :: write_count < MAX_WRITES ->
          select_key();
          if :: asks_notice = true :: skip fi;
          if :: READER == LINKS -> shrinks = true :: skip fi;
          decide_write()
       :: visible_position < last_position -> visible_position++
       :: MAY_SUPERSEDE -> decide_supersession()
       :: last_position > 0 ->
          select_key();
          select_position(1);
          revision = AT(position, key).revision;
          if
          :: revision == position -> install_revision()
          :: HAS(installed_revisions, revision) && revision > AT(last_position, key).confirmed &&
               confirmation_count < MAX_CONFIRMATIONS -> decide_confirmation()
          :: HAS(notified_revisions & waiting_revisions, revision) && MAY_REPLY -> reply_on_notice()
          :: else
          fi
       fi;
       finish_step()
     }
  od
}

#if defined(NAIVE_READER_DOES_NOT_WAIT)
#define MUST_AWAIT(key) false
#elif READER == LINKS
#define MUST_AWAIT(key) (AT(applied_position, key).notice != 0 && AT(applied_position, key).retiring)
#else
#define MUST_AWAIT(key) MAY_NOTIFY(applied_position, key)
#endif

#define IS_REPLACED(key) (AT(applied_position, key).revision != AT(snapshot_position, key).revision)

#if defined(NAIVE_ANY_CHANGE_ENDS_WAIT)
#define IS_RESOLVED(key) \
  (IS_REPLACED(key) || AT(applied_position, key).confirmed != AT(snapshot_position, key).confirmed)
#elif READER == LINKS
#define IS_RESOLVED(key) IS_SETTLED(applied_position, key)
#else
#define IS_RESOLVED(key) (IS_REPLACED(key) || !MAY_NOTIFY(applied_position, key))
#endif

inline take_snapshot() {
  snapshot_position = applied_position;
  awaited_keys = 0;
  are_all_confirmed = true;
  for (slot : 0 .. KEYS - 1) {
    awaited_keys = awaited_keys | (MUST_AWAIT(slot) -> BIT(slot) : 0)
  }
}

inline apply_decision() {
  d_step {
    applied_position++;
    for (slot : 0 .. KEYS - 1) {
      if
      :: HAS(awaited_keys, slot) && IS_RESOLVED(slot) ->
         awaited_keys = awaited_keys & ~BIT(slot);
#ifndef NAIVE_REPLACED_REVISION_IS_INSTALLED
         are_all_confirmed = are_all_confirmed && !IS_REPLACED(slot)
#endif
      :: else
      fi
    };
#if READER == PAGE && !defined(NAIVE_PAGE_READ_AFTER_SUPERSESSION)
    if
    :: applied_position == supersession_position -> take_snapshot()
    :: else
    fi;
#endif
    skip
  }
}

/* A page shows its snapshot, in which the open notices are confirmed by now. */
#if READER == PAGE && !defined(NAIVE_PAGE_OF_CURRENT_STATE)
#define SHOWN_POSITION snapshot_position
#define SHOWS_INSTALLED(key) (IS_SETTLED(snapshot_position, key) || MAY_NOTIFY(snapshot_position, key))
#else
#define SHOWN_POSITION applied_position
#define SHOWS_INSTALLED(key) IS_SETTLED(applied_position, key)
#endif

inline check_reply() {
  d_step {
    for (slot : 0 .. KEYS - 1) {
      revision = AT(SHOWN_POSITION, slot).revision;
#if READER == LINKS
      /* The record was settled at some position since the last shrink that was reported. */
      freed_bandwidth_stays_free = false;
      for (position : required_shrink[slot] .. applied_position) {
        freed_bandwidth_stays_free = freed_bandwidth_stays_free || !AT(position, slot).retiring
      };
      assert(freed_bandwidth_stays_free);
#else
      /* A page that shows a write must also agree with the replies that preceded that write. */
      states_never_go_backwards = RANK(revision, SHOWS_INSTALLED(slot)) >=
        MAX(required_rank[slot], AT(SHOWN_POSITION, slot).prior_rank);
      assert(states_never_go_backwards);
      installed_is_true =
        revision == 0 || !SHOWS_INSTALLED(slot) || HAS(installed_revisions, revision);
      assert(installed_is_true);
#endif
#ifdef REACH_READ_AFTER_SUPERSESSION
      goal_unreached = !(required_rank[slot] > 0 && revision == supersession_position &&
                         confirmation_count == 0);
      assert(goal_unreached);
#endif
    };
    revision = 0; position = 0
  }
}

#define NEEDS_NEW_SNAPSHOT (READER == PAGE && !are_all_confirmed)

/* One call that reads: a point read or a retry, a page, or a link read or a refusal. */
active proctype reader() {
  d_step {
    for (slot : 0 .. KEYS - 1) {
      required_rank[slot] = replied_rank[slot];
      required_shrink[slot] = replied_shrink[slot]
    };
    applied_position = visible_position
  };
  /* The quorum read ends at any position that includes what was visible at the start. */
  atomic {
    select_position(applied_position);
    d_step { applied_position = position; position = 0; take_snapshot(); skip }
  };
  do
  :: atomic { applied_position < last_position -> apply_decision() }
  :: d_step { awaited_keys == 0 && NEEDS_NEW_SNAPSHOT -> take_snapshot(); skip }
#ifdef NAIVE_TIMEOUT_ENDS_WAIT
  :: atomic { awaited_keys != 0 -> awaited_keys = 0 }
#endif
  :: atomic { awaited_keys != 0 && READER != LINKS && supersession_position == 0 -> has_proposed = true }
  /* With a quorum, one supersession ends the wait even if no switch ever answers again. */
  :: d_step {
       has_proposed && supersession_position != 0 && applied_position >= supersession_position ->
       supersession_ends_wait = awaited_keys == 0;
       assert(supersession_ends_wait)
     }
  :: atomic {
       awaited_keys == 0 && !NEEDS_NEW_SNAPSHOT && SHOWN_POSITION <= visible_position ->
       check_reply()
     }
  od
}
