# Builds that a profile guides

No function of ours has over 6% of a question, so only a change to all of them could gain much. Go can inline the calls that a processor profile shows to be hot.

| processor ms of `BenchmarkMix`, without and with | first pair | second | third |
|---|---|---|---|
| levels | 13.7, 12.9 | 13.2, 12.2 | 11.5, 10.9 |
| `over` | 21.6, 20.6 | 19.4, 17.3 | 19.7, 19.6 |

Each pair ran at once on the same four cores of a busy host, and its profile was of the same questions. Three runs in turn had shown nothing, since the host's noise was larger. Nor had they for `GOAMD64=v3`.

**Real nodes did not confirm that twentieth.** In [three noisy turns](headline-three-times.md#beside-the-third-version) with other questions, the guided build won three pairs of six.
It stays since it won all six pairs above, and costs one flag. On arm64 it fuses a multiplication with an addition on the same 67 lines of ours as the plain build does, and on no other.

| where the profile lies | verdict |
|---|---|
| `cmd/lacuna/default.pgo`, which every build takes | `go build ./...` and `go vet ./...` would compile every package twice: nearly four minutes of processor time from an empty cache |
| **`deploy/headline.pgo`, which `deploy/release` names** | chosen. That build shares nothing with the others anyway. But the tests run a program that is built without it |

A profile that has grown stale only gains less. This one is of a node in the level storm, and of one that was asked both mixes. To renew it, take one during each storm of `lacuna bench full`, from a build with `-trimpath`:

```sh
curl -o levels.pprof 'localhost:7800/debug/pprof/profile?seconds=55'
go tool pprof -proto levels.pprof over.pprof > deploy/headline.pgo
```
