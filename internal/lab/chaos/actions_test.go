package chaos

import (
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

// action is a kind of line in a list. Each must be harmless where it makes no sense, since shrinking drops any line.
type action struct {
	name string
	// weight is how often seeds draw it, and args are the words that they choose from for each argument.
	weight int
	args   string
	do     func(f *federation, args []string)
}

const (
	anyNode    = "n1|n2|n3|n4"
	anyNodes   = "n1|n2|n3|all|all"
	anyHistory = "p1|p1|p2|t1|t1"
	anyAgent   = "a1|a2|a3"
	anyFeeder  = "a1|a2|a3|r1|r1"
	anyTarget  = "a1|a2|a3|e1|e1"
	anyMachine = "a1|a2|a3|e1|f1|f3"
)

var actions = []action{
	{"cluster", 0, "3|3|4|5 open|tokens", nil},
	{"old-cluster", 0, "3|3|4|5 open|tokens", nil},               // of the release before, until an upgrade
	{"questions", 0, "1|2|3|4|5|6|7|8|9 1|2|3|4|5|6|7|8|9", nil}, // draws them, by its text
	{"wait", 0, "1s|3s|7s|12s|25s|45s", func(f *federation, a []string) { f.wait(duration(a[0])) }},
	{"heal", 3, "", func(f *federation, _ []string) { f.healAll() }},

	{"start", 4, anyFeeder, onFeeder((*federation).start)},
	{"stop", 2, anyFeeder, onFeeder((*federation).stop)},
	{"reboot", 1, anyAgent, onFeeder(func(f *federation, p *feeder) { f.whileStopped(p, func() { p.booted = now() }) })},
	{"unlink", 4, anyFeeder, onFeeder(func(f *federation, p *feeder) { f.setLink(p, true) })},
	{"link", 3, anyFeeder, onFeeder(func(f *federation, p *feeder) { f.setLink(p, false) })},
	{"lose-spool", 2, anyFeeder, onFeeder(func(f *federation, p *feeder) { f.replaceSpool(p, "") })},
	{"copy-spool", 1, anyFeeder, onFeeder((*federation).copySpool)},
	{"old-spool", 1, anyFeeder, onFeeder(func(f *federation, p *feeder) { f.replaceSpool(p, p.copied) })},
	{"flag-label", 2, anyFeeder + " x|y|z", func(f *federation, a []string) { f.setFlag(f.feeder(a[0]), "label", "rack="+a[1]) }},
	{"flag-period", 2, anyAgent + " 5s|10s", func(f *federation, a []string) { f.setFlag(f.feeder(a[0]), "period", a[1]) }},
	{"exporter", 3, "e1|e2 node|gpu down|down|up", func(f *federation, a []string) {
		f.setExporter(f.exporter(a[0], a[1]), a[2] == "down")
	}},
	{"dead-job", 1, "e1|e2", func(f *federation, a []string) { f.exporter(a[0], deadJob).down.Store(true) }},
	{"lose-samples", 0, "e1|e2 node|gpu", func(f *federation, a []string) { f.loseSamples(f.exporter(a[0], a[1])) }},
	{"zone", 0, "e1|e2 east|west", func(f *federation, a []string) { f.setZone(a[0], a[1]) }},
	{"queues", 0, "2|3|5", beforeRelay(func(p *feeder, a []string) { p.queueCount = number(a[0]) })},
	{"bare-series", 0, "", beforeRelay(func(p *feeder, _ []string) { p.hasBareSeries = true })},
	{"stall", 0, "8s|25s|90s", func(f *federation, a []string) { f.stall(f.feeder("r1"), duration(a[0])) }},
	{"setting", 0, "whole-after|whole-after|ends-after|pass-label", func(f *federation, a []string) { f.setting(f.feeder("r1"), a[0]) }},
	{"second", 0, anyFeeder, onFeeder((*federation).addSecond)},
	{"small-spool", 0, anyFeeder + " 1KiB|1KiB|4KiB", func(f *federation, a []string) { f.shrinkSpool(f.feeder(a[0]), a[1]) }},
	{"flag-site", 0, anyFeeder + " ayr|bute|troon", func(f *federation, a []string) { f.moveSite(f.feeder(a[0]), a[1]) }},
	{"backdating", 0, "0s|30s", func(f *federation, a []string) { f.limitBackdating(a[0]) }},
	{"fill-quota", 0, "", func(f *federation, _ []string) { f.fillQuota() }},
	{"free-quota", 0, "", func(f *federation, _ []string) { f.freeQuota() }},
	{"twins", 0, "", beforeRelay(func(p *feeder, _ []string) { p.senders = []*prometheus{{replica: "a"}, {replica: "b"}} })},
	{"rest-twin", 2, "a|b|none", func(f *federation, a []string) { f.feeder("r1").restTwin(a[0]) }},
	{"series", 2, anyFeeder + " narrow|narrow|wide|pattern|both|queue|queue", func(f *federation, a []string) { f.reselect(f.feeder(a[0]), a[1]) }},
	{"mood", 4, anyTarget + " fails|fails|empty|nan|nan|inf|above|above|below|many|flood 10s|30s", func(f *federation, a []string) {
		if m := f.byName[a[0]]; m != nil && m.source(slots).hasBegun() {
			f.setMood(m, a[1], duration(a[2]))
		}
	}},
	{"retire", 1, anyAgent, onMachine(func(f *federation, m *machine, _ []string) { f.retire(m) })},
	{"clone", 1, anyAgent + " spool|none", onMachine(func(f *federation, m *machine, a []string) { f.clone(m, a[0] == "spool") })},
	{"fleet", 0, "4|4|4|300", byOperator(func(f *federation, a []string) { f.startFleet(number(a[0])) })},

	{"pool", 0, "prometheus|vmagent|command streams|series", byOperator(func(f *federation, a []string) { f.startCloud(a[0], a[1]) })},
	{"roster", 0, "lost|empty|partial|restart 7s|25s|50s", onCloud(func(c *cloud, a []string) { c.disturb(a[0], duration(a[1]).Milliseconds()) })},
	{"samples", 0, "stall|lose 7s|25s|90s", onCloud(func(c *cloud, a []string) { c.disturb(a[0], duration(a[1]).Milliseconds()) })},
	{"deny", 0, "", onCloud(func(c *cloud, _ []string) { c.disturb("deny", 0) })},
	{"cut-pool", 0, "", onCloud(func(c *cloud, _ []string) { c.setLink(true) })},
	{"link-pool", 0, "", onCloud(func(c *cloud, _ []string) { c.setLink(false) })},
	{"restart-pool", 0, "kept|kept|lost 1s|25s", onCloud(func(c *cloud, a []string) { c.restart(a[0], duration(a[1])) })},

	{"crash", 2, anyNode, onNode(func(_ *world, hosts []*host) { hosts[0].cutPower(); hosts[0].stop() })},
	{"kill", 2, anyNode, onNode(func(_ *world, hosts []*host) { hosts[0].killProcess() })},
	{"restart", 1, anyNode, onNode((*world).restart)},
	{"copy-disk", 1, anyNode, onNode(func(_ *world, hosts []*host) { hosts[0].backup = hosts[0].copyDisk() })},
	{"lose-disk", 2, anyNode, onNode((*world).loseData)},
	{"fill-disk", 1, anyNode, onNode((*world).fillDisk)},
	{"isolate", 2, anyNode, onNode((*world).isolate)},
	{"cut", 1, anyNode, onNode((*world).cutLink)},
	{"freeze", 1, anyNode, onNode((*world).freeze)},
	{"wrong-clock", 1, anyNode, onNode(func(w *world, hosts []*host) { // one at a time, which must change nothing
		for _, h := range hosts {
			h.ahead.Store(0)
		}
		w.stepClocks(hosts[:1])
	})},
	{"mend", 2, anyNode, onNode((*world).mend)},
	{"move", 1, anyNode, onNode((*world).moveSeats)},

	{"checkpoint", 4, anyNodes, onNodes((*federation).checkpoint)},
	{"merge", 1, anyNodes, onNodes((*federation).merge)},
	{"checkpoint-every", 1, anyNodes + " 7s|25s|70s", func(f *federation, a []string) { f.checkpointEvery(f.named(a[0]), duration(a[1])) }},
	{"trip", 1, anyNode, onNode((*world).trip)},
	{"damage", 1, anyNode, onNode((*world).damage)},
	{"upgrade", 0, anyNodes, onNodes((*federation).upgrade)},
	{"await-files", 0, "", byOperator(func(f *federation, _ []string) { f.awaitTidyFiles() })},
	{"expire", 1, "24h|24h|48h", byOperator(func(f *federation, a []string) { f.expire(duration(a[0])) })},
	{"expire-one", 0, "metric|target 24h|48h", byOperator(func(f *federation, a []string) { f.expireOne(a[0], duration(a[1])) })},

	// The arguments are its site, machines, pace and values, and how many days ago its midnight was.
	{
		"history", 1, "p1|p2 3|12|20|60|60|100|270 plain|plain|slow|relayed|relayed|relayed|held|odd|ragged|brief " +
			"whole|whole|cents|floats|floats|bytes|mixed 1|2|2|2|3",
		byOperator(func(f *federation, a []string) { f.beginHistory(a[0], number(a[1]), paces[a[2]], a[3], number(a[4])) }),
	},
	// The number only varies the chances.
	{"fill", 2, anyHistory + " all|most|early|stretch|stretch|lanes|lane|specks|specks 1|2|3|4|5|6|7|8|9", onHistory((*federation).fill)},
	{"redeclare", 1, anyHistory + " limits|limits|holds|holds|retraction", onHistory((*federation).redeclare)},
	{"break-limit", 1, anyHistory + " 1|2|3", onHistory(func(f *federation, h *history, _ string) { f.breakLimit(h) })},

	{"label", 2, anyMachine + " x|y|z", onMachine(func(f *federation, m *machine, a []string) { f.change(m, "label", "rack="+a[0]) })},
	{"period", 2, anyAgent + " 5s|10s", onMachine(func(f *federation, m *machine, a []string) { f.change(m, "period", a[0]) })},
	{"hold", 2, "f1|f3 5s|10s|20s", onMachine(func(f *federation, m *machine, a []string) { f.change(m, "hold", a[0]) })},
	{"require-hold", 1, "f1|f3", onMachine(func(f *federation, m *machine, _ []string) { f.change(m, "hold", "5s", "--require-hold") })},
	{"plan", 1, anyMachine + " 30s|2m", onMachine(func(f *federation, m *machine, a []string) { f.plan(m, duration(a[0])) })},
	{"retract", 2, anyMachine + " 20s|40s|2m 10s|30s", onMachine(func(f *federation, m *machine, a []string) {
		f.retract(m.source(jobs), duration(a[0]), duration(a[1]))
	})},
	{"take-back", 2, anyMachine, onMachine(func(f *federation, m *machine, _ []string) { f.takeBack(m.source(jobs)) })},
	{"write-ahead", 2, anyMachine + " 3m|9m", onMachine(func(f *federation, m *machine, a []string) { f.writeAhead(m.source(jobs), duration(a[0])) })},
	{"reset", 2, anyMachine, onMachine(func(f *federation, m *machine, _ []string) { f.reset(m) })},
	{"block-terms", 0, anyAgent + " 1m|2m", onMachine(func(f *federation, m *machine, a []string) { f.blockTerms(m, duration(a[0])) })},
	{"retire-queue", 0, anyAgent, onMachine(func(f *federation, m *machine, _ []string) { f.retireQueue(m) })},
	{"retract-scrapes", 1, anyTarget + " 20s|40s|2m 10s|30s", onTarget(func(f *federation, s *source, a []string) {
		f.retract(s, duration(a[0]), duration(a[1]))
	})},
	{"take-back-scrapes", 1, anyTarget, onTarget(func(f *federation, s *source, _ []string) { f.takeBack(s) })},
	{"scrape-ahead", 1, anyTarget + " 3m|9m", onTarget(func(f *federation, s *source, a []string) { f.writeAhead(s, duration(a[0])) })},
	{"copy", 0, "3ms|8ms|20s|20s", byOperator(func(f *federation, a []string) { f.copyHistory(f.feeder("r1"), duration(a[0])) })},
	{"import", 2, "0|1|2|3|4|5", byOperator(func(f *federation, a []string) { f.importPiece(number(a[0])) })},
	{"void", 0, anyMachine + " jobs|all 0s|20s|40s|2m 20s|1m", onMachine(func(f *federation, m *machine, a []string) {
		f.void(m, map[string]*source{"jobs": m.source(jobs)}[a[0]], duration(a[1]), duration(a[2]))
	})},
	{"void-scrapes", 0, anyTarget + " 20s|40s|2m 10s|30s", onTarget(func(f *federation, s *source, a []string) {
		f.void(s.machine, s, duration(a[0]), duration(a[1]))
	})},
	{"replace", 0, "1|2|3|4|5", byOperator(func(f *federation, _ []string) {
		if m := f.byName["h1"]; m != nil {
			f.replace(m)
		}
	})},
	{"reverse", 0, anyMachine + "|h1|h1", byOperator(func(f *federation, a []string) {
		if m := f.byName[a[0]]; m != nil {
			f.reverse(m)
		}
	})},

	{"backup", 4, "", byOperator(func(f *federation, _ []string) {
		if len(f.machines) > 0 && !f.hasClone() {
			f.backUp()
		}
	})},
	{"night", 0, "", byOperator(func(f *federation, _ []string) {
		if len(f.machines) > 0 && !f.hasClone() {
			f.addNight()
		}
	})},
	{"broken-night", 0, "30ms|200ms", func(f *federation, a []string) { f.breakNight(duration(a[0])) }},
	{"prune", 0, "1|2", func(f *federation, a []string) { f.prune(number(a[0])) }},
	{"keep-last", 0, "1|1|2", byOperator(func(f *federation, a []string) { f.keepLast(a[0]) })},
	{"lose-cluster", 2, "", func(f *federation, _ []string) {
		if len(f.backups) > 0 {
			f.loseCluster()
		}
	}},
	{"copy-disks", 0, "", byOperator(func(f *federation, _ []string) {
		if !f.hasClone() {
			f.copyDisks()
		}
	})},
	{"roll-back", 0, "", byOperator(func(f *federation, _ []string) {
		if f.snapshot != nil {
			f.rollBack()
		}
	})},
	// The argument counts back from the newest backup.
	{"restore", 3, "0|1|1|2", func(f *federation, a []string) {
		if len(f.backups) > 0 && (f.base == nil || f.base.file != "") {
			f.restore(f.backups[max(0, len(f.backups)-1-number(a[0]))])
		}
	}},
}

// perform does one line. Its random choices depend on its text alone. A list that names no cluster gets a default one.
func (f *federation) perform(line string) {
	seed := fnv.New64a()
	_, _ = seed.Write([]byte(line)) // cannot fail
	f.random = rand.New(rand.NewPCG(seed.Sum64(), 1))
	words := strings.Fields(line)
	if f.hosts == nil {
		if f.upgrading = words[0] == "old-cluster"; f.upgrading || words[0] == "cluster" {
			if f.founders = number(words[1]); words[2] == "tokens" {
				f.secure()
			}
		}
		f.found()
	}
	if words[0] == "questions" || f.questions == nil {
		f.questions, f.expressions = f.drawQuestions(), nil
		for _, i := range f.random.Perm(len(expressions))[:5] {
			f.expressions = append(f.expressions, expressions[i])
		}
	}
	if f.upgrading && !suitsOldCluster(words) {
		f.finishUpgrade()
	}
	if a := actionNamed(words[0]); a.do != nil {
		a.do(f, words[1:])
	}
}

// besideUpgrade names the actions whose promises need no new feature. Any other first finishes the upgrade.
var besideUpgrade = strings.Fields(`old-cluster questions wait upgrade start stop link unlink fleet import exporter twins series mood
	crash kill restart copy-disk lose-disk fill-disk isolate cut freeze mend move trip damage
	checkpoint merge checkpoint-every expire history fill redeclare break-limit`)

func suitsOldCluster(words []string) bool {
	return slices.Contains(besideUpgrade, words[0]) && !slices.Contains(words, "r1") && !slices.Contains(words, scrapedSite)
}

func actionNamed(name string) action {
	if i := slices.IndexFunc(actions, func(a action) bool { return a.name == name }); i >= 0 {
		return actions[i]
	}
	panic("no such action: " + name)
}

func onFeeder(do func(*federation, *feeder)) func(*federation, []string) {
	return func(f *federation, args []string) { do(f, f.feeder(args[0])) }
}

// beforeRelay is for what its senders keep from their start on.
func beforeRelay(do func(*feeder, []string)) func(*federation, []string) {
	return func(f *federation, args []string) {
		if p := f.feeder("r1"); p.machines == nil {
			do(p, args)
		}
	}
}

// onNode gives a fault the members, from the named one on.
func onNode(fault func(*world, []*host)) func(*federation, []string) {
	return func(f *federation, args []string) {
		hosts := f.members()
		if i := slices.Index(names(hosts), args[0]); i >= 0 {
			f.faulty = true
			fault(f.world, slices.Concat(hosts[i:], hosts[:i]))
			for _, finish := range f.afterBurst {
				finish()
			}
			f.afterBurst = nil
		}
	}
}

// named returns one member, or all.
func (f *federation) named(name string) []*host {
	return slices.DeleteFunc(f.members(), func(h *host) bool { return name != "all" && h.name != name })
}

func onNodes(do func(*federation, []*host)) func(*federation, []string) {
	return func(f *federation, args []string) { do(f, f.named(args[0])) }
}

func onHistory(do func(*federation, *history, string)) func(*federation, []string) {
	return byOperator(func(f *federation, args []string) {
		if h := f.histories[args[0]]; h != nil {
			do(f, h, args[1])
		}
	})
}

// byOperator leaves an action out while the operator is busy with a lost cluster.
func byOperator(do func(*federation, []string)) func(*federation, []string) {
	return func(f *federation, args []string) {
		if f.base == nil {
			do(f, args)
		}
	}
}

// onMachine is for the operator's actions on a machine that the archive knows.
func onMachine(do func(*federation, *machine, []string)) func(*federation, []string) {
	return byOperator(func(f *federation, args []string) {
		if m := f.byName[args[0]]; m != nil && m.known && m.clone == nil && m.runsAt(now()+2*step) && !m.source(jobs).excused(unclear, stepOf(now())) {
			do(f, m, args[1:])
		}
	})
}

// onTarget is for those on a target that it knows.
func onTarget(do func(*federation, *source, []string)) func(*federation, []string) {
	return onMachine(func(f *federation, m *machine, args []string) {
		if s := m.source(slots); s.hasBegun() && s.isClear(stepOf(now())) {
			do(f, s, args)
		}
	})
}

func number(text string) int {
	n, err := strconv.Atoi(text)
	if err != nil {
		panic(err)
	}
	return n
}

func duration(text string) time.Duration {
	d, err := time.ParseDuration(text)
	if err != nil {
		panic(err)
	}
	return d
}
