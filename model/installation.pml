/*
 * One reservation on one ingress switch, over a log whose W exceeds a majority. Switches act on
 * committed entries, and a reply waits for W only for its decision. strong_classes.pml justifies the
 * log's abstraction: committed entries survive, and the others may be lost.
 */
#define N 3
#define MAJORITY 2
#define W 3
#define MAX_INDEX 5

mtype = { RESERVE, CONFIRM_RESERVE, RELEASE, CONFIRM_RELEASE, TAKE_OVER };

/* The index of the entry of each kind, or 0. */
byte index_of[6];
byte last_index, commit_index, visible_index;
byte stored_index[N], applied_index[N];

/* The switch accepts the commands of controller 0 until controller 1 has fenced it. */
byte master_id;
bool is_forwarding, is_reserve_reported, is_release_reported, is_installed_replied;

#define HAS(kind, prefix) (index_of[kind] != 0 && index_of[kind] <= (prefix))
#define IS_LOGGED(kind) (index_of[kind] != 0)
#define COUNT_HOLDERS(index) \
  ((stored_index[0] >= index) + (stored_index[1] >= index) + (stored_index[2] >= index))
#define APPEND(kind) last_index++; index_of[kind] = last_index
#define LARGER(a, b) ((a) > (b) -> (a) : (b))

#ifdef NAIVE_SWITCH_BEFORE_COMMIT
#define ACTED_INDEX(id) stored_index[id]
#else
#define ACTED_INDEX(id) applied_index[id]
#endif

/* A successor whose ownership were in another log would know only the visible entries. */
#ifdef NAIVE_SUCCESSOR_HAS_ONLY_VISIBLE_ENTRIES
#define CAN_FENCE (HAS(TAKE_OVER, commit_index) && applied_index[1] >= visible_index)
#else
#define CAN_FENCE HAS(TAKE_OVER, applied_index[1])
#endif

#ifdef NAIVE_REPLY_BEFORE_DECISION_IS_VISIBLE
#define IS_DECISION_VISIBLE true
#else
#define IS_DECISION_VISIBLE HAS(RESERVE, visible_index)
#endif

#define IS_ACTIVE(prefix) (HAS(RESERVE, prefix) && !HAS(RELEASE, prefix))
#define IS_UNCONFIRMED(prefix) (IS_ACTIVE(prefix) && !HAS(CONFIRM_RESERVE, prefix))

active [N] proctype controller() {
  do
  :: d_step { stored_index[_pid] < last_index -> stored_index[_pid]++ }
  :: d_step {
       applied_index[_pid] < commit_index && applied_index[_pid] < stored_index[_pid] ->
       applied_index[_pid]++
     }
  :: d_step { _pid == 1 && master_id == 0 && CAN_FENCE -> master_id = 1 }
  :: d_step {
       /* A deposed owner learns of that before any later entry. */
       master_id == _pid && (_pid == 1 || !HAS(TAKE_OVER, ACTED_INDEX(0))) ->
       is_forwarding = IS_ACTIVE(ACTED_INDEX(_pid));
       is_reserve_reported = is_reserve_reported || is_forwarding;
       is_release_reported = is_release_reported || HAS(RELEASE, ACTED_INDEX(_pid))
     }
  od
}

active proctype leader() {
  byte item;
  do
  :: d_step { !IS_LOGGED(RESERVE) -> APPEND(RESERVE) }
  :: d_step { IS_LOGGED(RESERVE) && !IS_LOGGED(RELEASE) -> APPEND(RELEASE) }
  :: d_step { !IS_LOGGED(TAKE_OVER) -> APPEND(TAKE_OVER) }
  :: d_step { is_reserve_reported && IS_UNCONFIRMED(last_index) -> APPEND(CONFIRM_RESERVE) }
  :: d_step {
       is_release_reported && IS_LOGGED(RELEASE) && !IS_LOGGED(CONFIRM_RELEASE) ->
       APPEND(CONFIRM_RELEASE)
     }
  :: d_step { COUNT_HOLDERS(commit_index + 1) >= MAJORITY -> commit_index++ }
  :: d_step { visible_index < commit_index && COUNT_HOLDERS(visible_index + 1) >= W -> visible_index++ }
  :: d_step { HAS(CONFIRM_RESERVE, commit_index) && IS_DECISION_VISIBLE -> is_installed_replied = true }
  :: d_step {
       /* A change of leader loses the uncommitted entries. */
       last_index > commit_index ->
       last_index = commit_index;
       for (item : 1 .. MAX_INDEX) {
         index_of[item] = (index_of[item] > last_index -> 0 : index_of[item])
       }
       for (item : 0 .. N - 1) {
         stored_index[item] = (stored_index[item] > last_index -> last_index : stored_index[item])
       }
       item = 0
     }
  od
}

/* A read with R = 1 asks only its own controller, and then perhaps one more. */
active proctype checker() {
  byte reader_id, peer_id, read_index;
  bool ingress_is_booked, replies_are_readable;
  do
  :: d_step {
       ingress_is_booked =
         !is_forwarding || (HAS(RESERVE, commit_index) && !HAS(CONFIRM_RELEASE, commit_index));
       assert(ingress_is_booked);
       for (reader_id : 0 .. N - 1) {
         for (peer_id : 0 .. N - 1) {
           /* The oldest state that the read can return: it waits only for entries that commit. */
           read_index = (stored_index[reader_id] < commit_index -> stored_index[reader_id] : commit_index);
#ifndef NAIVE_NO_SECOND_ROUND
           read_index = (IS_UNCONFIRMED(read_index) -> LARGER(read_index, stored_index[peer_id]) : read_index);
#endif
           replies_are_readable =
             !is_installed_replied || peer_id == reader_id ||
             HAS(CONFIRM_RESERVE, read_index) || HAS(RELEASE, read_index);
           assert(replies_are_readable)
         }
       }
       reader_id = 0; peer_id = 0; read_index = 0; ingress_is_booked = 0; replies_are_readable = 0
     }
  od
}
