# Watches of a million reservations

## Problem

Found by reading the code. A watcher received the full state first, and then the changes since its capture, from a buffer of 65,536. At 10,000 writes/s, each with two events, that buffer wraps in 3.3 s.
A million reservations take longer to send, so the watcher would get the full state again and again. A restoration of 150,000 paths also overflowed the buffer of a watcher that was one second behind.

## Options

- **A buffer for the whole transfer** must hold minutes of changes if several watchers start together.
- **Read the live state in pages.** It needs no copy, but decodes all records on the state thread, once per watcher.
- **Send the changes during the transfer** (chosen), every 250 ms, and omit the records of the copy that they replace. Messages without a resume index already meant "incomplete", so clients need no change.

A watcher that is slower than the changes would never finish such a transfer, where before it got complete states. After one that overflowed, the next is therefore sent without changes.

The buffer was already bounded by a 64th of the heap. Its count now follows from that: 262,144 changes with 4 GiB.

## Load reads

A load read is limited to 5,000 switches, and a national region has 12,500. A higher limit would put more than 10 MB of samples within the 500 ms bound, and poll the whole network for one caller.
Load reads therefore have pages, each with its own age. The CLI adds the time since each page to the age that it prints.

## Cost

One watcher gets 1,300,000 reservations in 7 s, or 5.4 µs of controller time each: half to build the messages, and half to serialize them on an API thread. Eight at once, beside 2,000 requests/s on 5 saturated cores, had not finished after 70 s.

Watchers with the same grant now share a decoded change, and its API form for 50 ms. I expected 1.6 µs per event. 21 watchers at 2,000 requests/s still cost 6 µs per event, probably because each message then has only 30 events, and the state thread is polled for each.
There is no valid measurement without the sharing, so its gain is unproven. At 10,000 writes/s, 1,000 watchers of all reservations on 48 controllers would take up to 2.5 cores of each.
