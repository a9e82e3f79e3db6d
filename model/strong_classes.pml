/*
 * Resizing, read leases, quorum reads, incarnations and membership of one strong class.
 * Each process is one controller, and each iteration of its loop is one atomic step.
 *
 * checks.txt lists the searches. One passes if it prints "errors: 0" and not "Search not completed";
 * MEMORY_LIMIT_MIB raises the verifier's limit of 1,024 MiB. Each NAIVE_ switch removes one rule and
 * must yield a counterexample (journal/safe-resizing.md describes them). Each REACH_ switch must
 * yield a witness of progress, since a model that does nothing is safe too.
 *
 * Bounds, with their defaults:
 *   N (3)                Controllers; at most 8, duplicates included.
 *   MAX_TERM (2)         Terms, at most 4. Controller 0 starts as the leader of term 1.
 *   MAX_INDEX (2)        The length of the log.
 *   MAX_BOOTS (0)        Restarts of all controllers together, at most 3; each may lose the disk.
 *   S (N / 2)            Controllers that are rolled back and unconfirmed at the same time.
 *   RAISED_W (N)         The raised write quorum; leased reads use R = N - RAISED_W + 1.
 *   START_RAISED (0)     1 starts at RAISED_W.
 *   RESIZING (1)         0 disables configuration entries and leases.
 *   OLD_SET, NEW_SET     Bit masks of the members before and after one change; all by default.
 *   CANDIDATE_SET        A bit mask of the processes that may campaign; all by default.
 *   RESTART_SET          A bit mask of the processes that may restart; all by default.
 *   RUNTIME_RECORD (0)   1 adds any number of restarts that the runtime record confirms.
 *   DUPLICATE (0)        The last 1 or 2 members each get a second process, with any old disk. Each
 *                        uses one of MAX_BOOTS, and may exceed S.
 *   BARE_MAJORITY (0)    With S=1, 1 makes any three of four members a quorum, which the code does
 *                        not. Four members then show mistakes that otherwise need six.
 *
 * Faults: at most S members are rolled back at a time, and a duplicated member counts as one. Any
 * number of the old members may be, membership records included, as long as every majority of them
 * includes one whose record holds the change.
 *
 * Abstractions:
 * - Messages are not queued. A controller may accept any prefix of any leader's log at any time, and
 *   every acknowledgement ever sent stays countable. That covers loss, delay, duplication,
 *   reordering, partitions and relays.
 * - Frontiers are global, and advance as soon as the acknowledgements exist.
 * - Time is absent. A lease runs from its request and ends at any step, and waiting one lease
 *   duration means waiting for every lease that was running.
 * - Reads concern one key, and each reply comes at the worst time. Only the responders' leases are
 *   checked, since the reader's own can only prevent reads.
 * - Disks and both records are written atomically with the step. An old disk is an empty one
 *   followed by delayed appends.
 * - Membership changes through joint consensus. Joining controllers start confirmed, and any
 *   controller may learn of a committed change at any time, or never.
 *
 * Not modelled: reads during a membership change, a second change, the lease of a replaced process,
 * the detection of forks, snapshots, a second raised W, pre-votes, leadership transfer, the
 * acceptance of disks, the weak classes and switch fencing. Resizing, a membership change and a
 * duplicate are not searched together. Errors that need two leased responders or three restarts are
 * outside the tested bounds, and six members are searched only with one candidate and one entry.
 */
#include "state.pml"
#include "membership.pml"
#include "processes.pml"
#include "replication.pml"
#include "leases.pml"

#define CAN_RESTART (boot_count < MAX_BOOTS && HAS(RESTART_SET, SELF))

inline finish_step() {
  d_step {
    advance_frontiers();
    collect_replacements();
#if RESIZING
    collect_round_replies();
#endif
#if CHANGING_MEMBERS
    collect_memberships();
#else
    collect_read_replies();
#endif
    check_properties();
    candidate = 0; append_term = 0; append_length = 0; entry_kind = 0
  }
}

active [PROCESS_COUNT] proctype controller() {
#if DUPLICATE
  /* Second processes boot first, which allows the most; they may then stay idle for any time. */
  atomic {
    if
    :: SELF == N + boot_count -> erase_disk(); restart_controller()
    :: SELF < N
    fi;
    boot_count >= DUPLICATE
  }
#endif
  do
  :: atomic {
       if
       :: CAN_CAMPAIGN && !HAS_EXITED -> start_election()
       :: select_candidate(); grant_vote()
       :: CAN_APPEND -> entry_kind = WRITE; append_entry()
       :: CAN_APPEND && CAN_RAISE -> entry_kind = RAISE; append_entry()
       :: CAN_APPEND && CAN_LOWER -> entry_kind = LOWER; append_entry()
       :: CAN_APPEND && CAN_ENTER_JOINT -> entry_kind = JOINT; append_entry()
       :: CAN_APPEND && CAN_LEAVE_JOINT -> entry_kind = FINAL; append_entry()
       :: CAN_APPEND && boot_count > 0 ->
          select_value(entry_kind, CONFIRM + 1, CONFIRM + boot_count); append_entry()
       :: select_append(); accept_append()
       :: select_membership(); record_membership()
       :: RUNTIME_RECORD && CAN_RESUME(true) -> resume_from_record()
       :: CAN_RESTART -> restart_controller()
       :: CAN_RESTART && CAN_ROLL_BACK ->
          erase_disk();
          if
          :: restart_controller()
          :: CAN_ERASE_RECORD -> erase_membership_record(); erase_disk(); restart_controller()
          :: CAN_RESUME(false) -> boot_count++; resume_from_record()
          fi
       :: CAN_CONFIRM -> confirm_incarnation()
       :: CAN_REQUEST_LEASE -> request_lease()
       :: CAN_RECEIVE_LEASE -> receive_lease()
       :: lease_term[SELF] > 0 -> end_lease()
       fi;
       finish_step()
     }
  od
}
