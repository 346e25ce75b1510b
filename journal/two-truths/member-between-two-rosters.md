# A member that lives between two rosters

| | first truth | second truth |
|---|---|---|
| the pool | has the same members at two polls, and no others between | also has a machine that starts after the first poll and goes before the second |
| its readings | none | it takes one, which is lost whole |

The rosters, the sender's requests and the agents' writes are the same bytes in both. If any sample or declaration of the machine arrives, the machine counts, and the relay ends it.
A Prometheus server that has stored the scrape shows it to the relay too, which then declares a hole.

To call the time between any two polls unknown would leave no answer complete. Polls are 5 seconds apart, and Prometheus itself takes up new targets only that often.
Two that are over 10 seconds apart leave a hole. A source that takes several seconds is polled more rarely, and gets up to 1.5 intervals.

A second reader tried to break this, by reading. A Prometheus counts the updates of its targets, but that count also rises for updates that change nothing. Rosters used to count as consecutive for 1.5 intervals,
in which a member must take a reading. That was shortened.
