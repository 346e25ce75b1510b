# A first reading of the manual

The manual's `$` examples are tested, but its prose and its other commands are not. So a reader who had seen neither the source nor this journal followed it from a
fresh clone. **The reader was a model**, told to act as a Prometheus engineer. No person has tried the manual in this way.

## What stopped it

| where | what happened | mend |
|---|---|---|
| the Go client | No page said how to install it, and `go get` fails, since the module is not published. | Two commands that point a module at a checkout. |
| old history | The importer refused old rows, and said to use a longer `--retention`. That does nothing once the cluster has a machine, and the page starts the agents first. Only a step under `copy` warned of it. | The warning opens the page. The message names the way out, which is a move to a new cluster. That was tried, and needs `vouch --from` as well. |
| a removed node | One page said that it can join again from an empty folder, and another that its name is revoked. With a key of its own, it is refused. | The first page is corrected. |
| a new node | `lacuna init --node n4` leaves the new host out of the certificate, and the example gave it no zone. | Both are in the example. |
| the first backup | Without the closing slash, it made a file, and `backups list` said "stat nights: not a directory". | The page says so. The message is unchanged. |
| `import --replace` | The example had no limits, so the bounds became infinite. The rule stood five bullets lower. | The example has them. |
| `lacuna query 'sum(x)'` | A Prometheus user's first try. The error offered the nearest metric. | The page and the help point to `lacuna eval`. |
| a new agent | For a minute, `eval` gives no points, and warns about spelling. The settled instant lies before the machine's start. | The page says to wait, and Troubleshooting has the symptom. |
| `lacuna copy` | A young Prometheus had "nothing that is selected", since the copy ends a minute ago. | The message and the page say so. |
| `machines vouch` | "No backup has what was declared last", "take all that is not retracted for true", "frees the present alone". | Plainer sentences in the commands. |
| smaller things | `lacuna up` takes six ports, not three. The page did not say where a spool lies, or what `target/node/up` is. The shipped rule for silence asks about `running_jobs`, which a plain agent does not send. | A sentence each. |

The worst, old history, came from the order of a page whose sections were each right. A test of examples cannot see that, because `lacuna up` keeps readings for ever.
Letting the horizon move back would be the better mend, but the archive would have to know which machines it has forgotten.

## What held

The demo and its page; the quick start's load and first answer; both clients; an agent with node_exporter; Prometheus through a relay, with `machines admit`; an import; a tolerance and a wait;
the shipped rules in vmalert; the availability report; a retraction, a void and a replacement; a cluster with TLS that gained and lost a node; and a night restored after all disks were lost, after which
the agent's readings were complete. A dead exporter, two dead nodes, and a missing CA or token each gave a message that led to the cause.

Not tried: Grafana, systemd, containers, S3, and a `copy` that had anything to add.

## Left as it is

- A retraction needs JSON with Unix milliseconds, while a void has a command that takes dates.
- `--month` belongs to `availability` alone.
- While an agent's exporter is down, `lacuna holes` lists each failed scrape as a gap of its own.
- The manual says "query" and the messages say "question". The glossary has both.
