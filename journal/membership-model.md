# Membership changes and duplicates in the Spin model

The model had one fixed membership, and bounded rollbacks by a minority of it. It could not express the fork in which a
minority of the *new* members is a majority of the *old* ones. With joint consensus added and the vote floor switched off,
Spin finds that fork after 73,000 states, for one member that grows to three.

The fault assumption was the difficult part. "Any old members may be rolled back" is unsafe under every rule, since
nobody may have recorded the change yet. The model allows it exactly when each majority of the old members includes a
record.

Two counterexamples came from the model and not from the code:

- A replaced process held the entry that replaced it, campaigned, and counted its own vote, so a term had two leaders. The
  code exits at that point. The exit had looked like a convenience; it is a safety rule, and now has its own switch.
- Stale read replies were grouped by process. A process that restarted after its reply made another, later reply look
  compatible with it. They are now grouped by the entry that confirmed the sender, as in the code.

| Bound, with `RESIZING=0` | States | In the tests |
|---|---|---|
| `MAX_BOOTS=1 RUNTIME_RECORD=1 OLD_SET=1` | 0.3 million | Yes |
| `MAX_BOOTS=2 RUNTIME_RECORD=1 OLD_SET=1` | 1.8 million | No |
| `MAX_BOOTS=1 OLD_SET=1`, with `MAX_INDEX=3` or `MAX_TERM=3` | 1.7 and 2.1 million | No |
| `MAX_BOOTS=2 DUPLICATE=1` | 3.2 million | No |
| `MAX_BOOTS=1 DUPLICATE=1`, with `MAX_INDEX=3` or `MAX_TERM=3` | 1.5 and 2.6 million | No |
| `MAX_BOOTS=2 DUPLICATE=1 N=4 MAX_TERM=1 MAX_INDEX=3` | 0.8 million | No |

All of these are clean. `MAX_BOOTS=2 N=4 OLD_SET=7 NEW_SET=8 RESTART_SET=6`, the only bound tried that needs a controller to
enter its floor's term, was stopped after 89 million states without a violation.

Most searches for a counterexample take less time than compiling their verifier, so it is now
compiled with `-O1` (2.1 s) instead of `-O2` (6.1 s).
