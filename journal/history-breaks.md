# One function for every break in the history

A restore, `accept-disks` and a return to old data directories all continue from a state that switches and clients have already left behind. Each had its own treatment, and each forgot something else.

| Before | Epochs | Labels | Revisions of reservations | Event numbers | Gates |
|---|---|---|---|---|---|
| Restore: `init` rewrote the snapshot | yes | yes | no | no | no |
| `accept-disks`: the first entry of the term | yes | yes | active ones, and the old one still matched | no | yes |
| Old directories: an ordinary election | no | no | no | no | no |

Now all three put the leader's time into the first entry of a term, and every replica runs `skipLostIdentifiers` for it. The rules that differ from those of 0.4.0 apply from cluster version 5, and to every restored cluster.

## How a leader knows

A voter reports `restored` until its boot is confirmed. An election is a recovery if most voters report that and none is confirmed. A confirmed voter has lost nothing, or already holds the recovery entry.

- The first snapshot of a restore has term 1 and an index above 1.
- A return to old directories deletes the membership record. A log whose last term has an id was written by a release that keeps that record, so its absence is evidence.
  The record is recreated at the start, so the empty file `membership.json.restored` keeps the evidence until the confirmation. A key in the record would have stopped a rollback to 0.4.0.

| Option | Why not |
|---|---|
| Every election after a power loss of all hosts is a recovery | It also covers old directories whose records were kept. But each power loss would change all revisions, record an event per reservation, and skip up to three eighths of the labels, so that released ones return sooner |
| A missing record marks the disk as damaged, and needs `accept-disks` | One more step in the documented procedure, for a decision that the operator has already made |
| `init --restore` loads the state and calls the function | It needs a controller's heap on the operator's host. And starting its output twice repeats every identifier |
| Both `init` and the first leader | Two events per reservation. And a leader whose clock is seconds behind that of `init` takes the margins for a wrong clock, which put the epochs 71 minutes ahead |

The first version needed only one such voter. One deleted record and a power loss, which the cluster tolerates without loss, then changed every revision.

## What remains

- Old directories of all members with their membership records, after a reboot of all hosts, look exactly like a power loss. That exceeds `tolerated_rollbacks`.
- The remedy for a fork discards the losing side without a recovery, unless it needs `accept-disks`.
- Only the clock orders the revisions and event numbers of two histories. Epochs no longer need it ([OUTAGE-58](bugs/OUTAGE-58-restore-below-accepted-epochs.md)).
- A label of which neither the state nor its switch has a trace can return ([SECURITY-6](bugs/SECURITY-6-restore-repeats-labels.md)).
