/*
 * Resizing, read leases, quorum reads, incarnations and membership of one strong class.
 * docs/model.md lists the abstractions; checks.txt lists the bounds and the NAIVE_ switches.
 * Each process is one controller, and each iteration of its loop is one atomic step.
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
