/*
 * Resizing, read leases, quorum reads and incarnations of one strong class.
 * docs/model.md lists the abstractions; checks.txt lists the bounds and the NAIVE_ switches.
 * Each process is one controller, and each iteration of its loop is one atomic step.
 */
#include "state.pml"
#include "replication.pml"
#include "leases.pml"

active [N] proctype controller() {
  do
  :: atomic {
       if
       :: term[SELF] < MAX_TERM -> start_election()
       :: select_candidate(); grant_vote()
       :: CAN_APPEND -> entry_kind = WRITE; append_entry()
       :: CAN_APPEND && CAN_RAISE -> entry_kind = RAISE; append_entry()
       :: CAN_APPEND && CAN_LOWER -> entry_kind = LOWER; append_entry()
       :: CAN_APPEND && boot_count > 0 ->
          select_value(entry_kind, CONFIRM + 1, CONFIRM + boot_count); append_entry()
       :: select_append(); accept_append()
       :: boot_count < MAX_BOOTS -> restart_controller()
       :: boot_count < MAX_BOOTS && COUNT(rolled_back_set | BIT(SELF)) <= S ->
          erase_disk(); restart_controller()
       :: CAN_CONFIRM -> confirm_incarnation()
       :: CAN_REQUEST_LEASE -> request_lease()
       :: CAN_RECEIVE_LEASE -> receive_lease()
       :: lease_term[SELF] > 0 -> end_lease()
       fi;
       d_step {
         advance_frontiers();
         collect_round_replies();
         collect_read_replies();
         check_properties();
         candidate = 0; append_term = 0; append_length = 0; entry_kind = 0
       }
     }
  od
}
