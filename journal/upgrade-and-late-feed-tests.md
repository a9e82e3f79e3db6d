# Independent tests of upgrades, late feeds and shared watches

**Question.** Do the last mechanisms of release 0.4.0 lose a write or answer wrongly on controller processes? An independent model tester ran them with its own checkers, and with `check` where the table says so.

| Mechanism | Method | Result |
|---|---|---|
| [Rolling upgrades](rolling-upgrades.md) | 13 finalizations under writes, on 3 controllers with delays. Around them: an isolated, killed or paused leader, a reboot of all hosts, rollbacks, an empty and an old disk, and added members | All 1,609 acknowledged writes remained. Versions, manifests, events and backups agreed with each reply. A raised minimum version showed [OUTAGE-440](bugs/OUTAGE-440-handshake-trusts-applied-version.md) |
| `init` without a shared switch key | Steps 3, 5 and 8 of the deployment guide with TLS, and emulated switches with a certificate for one, two and any dpid; then an added controller, a backup and `init --restore` | As documented |
| [Link ages at a write's arrival](late-feeds.md) | 4,128 reserves across links that had just failed, under pauses, delays and cuts. Before 1,059 of them, the same controller had shown the link as down | None of those used it. The oldest failure on any returned path preceded its request by 385 ms |
| [Degradation for a late feed](slow-hosts.md) | Delays between one, two and all controllers and their switches | No flapping and no cascade, but [OUTAGE-441](bugs/OUTAGE-441-owner-keeps-distant-switches.md) |
| Restoration and longer batches | `bench` and `check` on 240 switches, with a failed switch and a kill and a pause of the leader: once with full links and priorities, once overloaded | No violation. The cluster reached only 1,250 writes/s, so the longest batches were not tested |
| [Shared watches](national-watches.md) | 40 watchers in two such runs, some slow, that resume at random controllers; in the second with id prefixes | No revision went backwards, and each final state equaled the listing. Tenants' tokens were not tested |

A reserve can return `INSTALLED` over a link that failed while it waited: up to 4 s after the failure, with round trips of up to 900 ms between controllers. The guarantees allow that. Of 18 such replies whose primary link had been down for over 0.6 s, 16 listed the fault `LINK_DOWN`.

**Wrong guesses.** The first run of link ages could show nothing: each link had two owners, so the timely one reported its failure. Later runs used links within one owner.
One `NO_PATH` of a protected reserve looked wrong, but five of the source's six links were down.
