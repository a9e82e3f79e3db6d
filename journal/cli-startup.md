# The start-up of client commands

Every client command took about 0.9 s for a call of 5 ms, and [two earlier attempts](cli-compiler.md) had gained a tenth.
All figures are milliseconds on 4 cores of a busy 32-core machine, as the median (range) of 7 or 9 alternating runs.
The machine's speed varied by up to 70% between rounds, so only the figures of one row are comparable.

## Result

| Command | `5961150` | After |
|---|---|---|
| `--version` | 589 (512-1,016) | 247 (218-282) |
| `get` | 621 (565-809) | 313 (294-454) |
| `get --json` | 674 (532-870) | 328 (295-584) |
| `get` with TLS | 977 (817-1,846) | 430 (400-658) |
| `get` on one core | 1,164 (834-4,580) | 583 (521-3,286) |
| `topology` of 30 switches, which keeps C2 and all jars | 652 (613-967) | 530 (415-706) |
| `get`, in the worst round | 1,071 (917-1,302) | 473 (381-843) |
| `get` with TLS, in the worst round | 1,528 (1,047-1,780) | 768 (657-1,041) |

The floor, an empty `main` with an AOT cache, is 44 (37-59). But the JVM loads and links every class of its cache before
`main`, at about 25 µs each. With the 5,700 classes of gRPC, Netty, Jackson, TLS and picocli, the JVM alone takes 160 to 190,
and the launcher about 25. Getting near 44 would take a native executable or a second client without those libraries.

## Where the time went

- `--dry-run`, which stops before `main`, took 373 of 979. The cache was in use, and that was the problem: its 8,244 classes
  included the API server.
- picocli's jar has class file version 49, which the cache excludes, so 170 classes were parsed and verified in every run.
- The training had no TLS connection.
- The first search for a service provider opened all 100 jars: about 100 of CPU time.
- Static initializers: Jackson's date format, which enumerates all locales (30), and `BigDecimal` (20).
- In the TLS handshake, one after the other: the JDK's P-256 table (90) and its root certificates (40), which it parses even if
  they are not trusted.

Wrong guesses: the launcher's check of the sources (819 in a checkout, 827 without), and a wait at shutdown (about 15).

## Each change by itself, for `get`

| Change | Without | With | Kept |
|---|---|---|---|
| A cache trained on the client alone, with TLS | 895 | 780 | Yes |
| That cache without `AOTClassLinking` | 780 | 1,045 | No |
| A static CDS archive instead; the same with class linking | 780 | 792; 771 | No |
| picocli compiled from its source archive during the build | 589 | 471 | Yes |
| A class path of the needed jars only | 408 | 354 | Yes |
| Initializing Jackson and gRPC on other threads | 433 | 313 | Yes. The earlier attempt had no idle cores |
| Native reflection instead of generated method handles | 342 | 313 | Yes, for commands with small responses |
| No epoll library and no flight recorder events in Netty | 336 | 313 | Yes, though an earlier measurement showed no gain (595 to 621) |
| One compiler thread instead of three | 310 | 313 | Yes: 5 to 9% less CPU time |
| `-XX:CompileThresholdScaling=5`; `-Xint` | 491 | 517; 966 | No |
| Replaying the client cache's compilations | 354 | 412 | No |
| `-XX:ArchiveRelocationMode=0` | 354 | 375 | No |
| TLS by the JDK instead of BoringSSL | 593 | 661 | No |
| Always initializing TLS in advance: without TLS; with TLS | 354; 612 | 415; 593 | No |

The P-256 table and the root certificates now load on two threads once an authority is known. That was not timed by itself;
between rounds, the extra cost of TLS fell from 73% of a plaintext call to 37 to 62%. Starting them and BoringSSL before the
arguments are parsed, if `NETQUORUM_AUTHORITY` is set, gave 506 (346-651) against 430 (400-658), and was removed.

The costs are a second cache of 55 MB per build, about twice the CPU time for training (the two runs are parallel), and a list of jars
in the launcher. `LauncherTest` compares each command's output through the launcher with its output on the full class path.
