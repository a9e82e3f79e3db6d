/* The runtime record, and two processes of one member. */

#define NAMES_DUPLICATE(kind) (kind > CONFIRM && HAS(duplicate_boots[member_id], kind - CONFIRM))

/*
 * Sets is_replaced if the log (source_term, length) names a boot of the process's member after the
 * entry that confirmed the process. Only a duplicated member has a process that can outlive that.
 */
inline find_replacement(process_id, source_term, length) {
#if DUPLICATE
  member_id = MEMBER(process_id);
  FIND_NEWEST(source_term, length, NAMES_DUPLICATE);
  is_replaced = IS_DUPLICATED(process_id) && IS_CONFIRMED(process_id) &&
                POSITION(source_term, found_index) > confirmation_slot[process_id]
#else
  is_replaced = false
#endif
}

inline collect_replacements() {
#if DUPLICATE
  for (node_id : N - DUPLICATE .. PROCESS_COUNT - 1) {
    refusing_set[node_id] = 0;
    for (peer_id : 0 .. PROCESS_COUNT - 1) {
      find_replacement(node_id, log_term[peer_id], log_length[peer_id]);
      ADD(refusing_set[node_id], peer_id, is_replaced)
    }
  }
#endif
  skip
}

#ifdef NAIVE_VOTE_OF_REPLACED_PROCESS
#define IS_REFUSED_BY(node_id) false
#else
#define IS_REFUSED_BY(node_id) HAS(refusing_set[SELF], node_id)
#endif

/* A process exits once its own log replaces it. Safety needs only that it no longer campaigns. */
#ifdef NAIVE_REPLACED_PROCESS_CAMPAIGNS
#define HAS_EXITED false
#else
#define HAS_EXITED HAS(refusing_set[SELF], SELF)
#endif

/*
 * The record equals the disk before a restart, since both are written before any message. So it
 * confirms the next boot exactly if the process was confirmed and the disk was not rolled back.
 */
#if defined(NAIVE_RECORD_WITHOUT_DISK_CHECK)
#define CAN_RESUME(is_disk_intact) IS_CONFIRMED(SELF)
#elif defined(NAIVE_RECORD_OF_UNCONFIRMED_BOOT)
#define CAN_RESUME(is_disk_intact) (is_disk_intact)
#else
#define CAN_RESUME(is_disk_intact) (is_disk_intact && IS_CONFIRMED(SELF))
#endif

/* The new process keeps confirmation_slot, but neither the role nor the lease. */
inline resume_from_record() {
  d_step {
    printf("c%d boots with its runtime record\n", SELF);
    incarnation[SELF] = 0;
    reset_memory()
  }
}
