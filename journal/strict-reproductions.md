# Strict forms of six earlier reproductions

**Problem.** On 0.4.0, the scripts of six earlier bugs [ran in easier forms](reproductions-0.4.0.md), and nothing showed that those still detect their bugs.

**Method.** The scripts' states no longer fit the limit of their heap of 256 MiB, so they now fill the state up to that limit. Each ran once on 841f8c32, on two cores. The same form then ran once on release 0.2.0, which has the bugs.

| Bug | Strict form | 0.2.0 | 841f8c32 |
|---|---|---|---|
| CRASH-2, a ring of 100 | 99% of the limit, instead of the original 85% | Two controllers exit | Passes, with 18,054 reservations |
| CRASH-2, a ring of 75 | The limit, 14,544 reservations | **Passes too**, so this form detects nothing | Passes |
| CRASH-5 | The limit, 8,200 | The polled controller exits | Passes; 69 to 75 MiB in use |
| CRASH-6 | The limit, 8,200 | The watched controller exits | Passes, after 181 closed watches |
| CRASH-8 | The limit, 16,200 | 39 of 80 watches end with `NO_QUORUM` | Passes |
| LOSS-4 | The original load, still with four times the capacity | 8,440 of 10,000 writes are undone | None is |
| WRONG-10 | With megaflows, on a switch that is declared fit for overlaps | 935 wrong packets | None |

Each bug thus has a form that fails on 0.2.0 and passes now. The larger capacity does not make LOSS-4 easier: it only lets the last resize fit.
The second script of CRASH-8, with Java watchers, was not run.
