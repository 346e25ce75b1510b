package chaos

import (
	"flag"
	"os"
	"slices"
	"strings"
	"testing"
)

var withOpen = flag.String("with", "", "open bugs whose triggers seeds draw after all, with commas between, or all")

// exclusion keeps seeds from drawing the trigger of an open bug. It has the name of that bug's list in testdata/open, and goes
// with the fix. No check knows of it.
type exclusion struct {
	name string
	// drops tells whether a line is left out after some others.
	drops func(before list, words []string) bool
}

var exclusions = []exclusion{
	{"new-spool-sets-a-stream-aside", func(before list, words []string) bool {
		return before.cutsOffNewRelay(words) && before.last("series r1") == "both"
	}},
}

// cutsOffNewRelay tells whether one more line may leave the relay with a new spool and no link.
func (l list) cutsOffNewRelay(words []string) bool {
	since := l.sinceHealing(words)
	return since[len(since)-1:].has("unlink r1", "lose-spool r1", "start r1") && since.has("unlink r1") &&
		(since.has("lose-spool r1") || since.has("start r1") && !l.hasHealed("r1"))
}

// hasHealed tells whether a healing has come since a feeder's first start.
func (l list) hasHealed(feeder string) bool { return l[:l.lastIndex("heal")+1].has("start " + feeder) }

// sinceHealing returns the lines since the last, and one more.
func (l list) sinceHealing(words []string) list {
	return append(slices.Clip(l[l.lastIndex("heal")+1:]), strings.Join(words, " "))
}

// sinceCut returns the lines for which a feeder has had no link.
func (l list) sinceCut(feeder string) list {
	l = l[l.lastIndex("link "+feeder, "heal")+1:]
	if i := slices.Index(l, "unlink "+feeder); i >= 0 {
		return l[i:]
	}
	return nil
}

// has tells whether any line begins with one of some texts.
func (l list) has(beginnings ...string) bool { return l.lastIndex(beginnings...) >= 0 }

func (l list) lastIndex(beginnings ...string) int {
	for i, line := range slices.Backward(l) {
		if slices.ContainsFunc(beginnings, func(text string) bool { return strings.HasPrefix(line+" ", text+" ") }) {
			return i
		}
	}
	return -1
}

// last returns the rest of the last line that begins with a text.
func (l list) last(beginning string) string {
	if i := l.lastIndex(beginning); i >= 0 {
		return strings.TrimSpace(l[i][len(beginning):])
	}
	return ""
}

func withoutOpenBugs(drawn list) (kept list) {
	lifted := strings.Split(*withOpen, ",")
	for _, line := range drawn {
		drops := func(e exclusion) bool { return !slices.Contains(lifted, e.name) && e.drops(kept, strings.Fields(line)) }
		if *withOpen == "all" || !slices.ContainsFunc(exclusions, drops) {
			kept = append(kept, line)
		}
	}
	return kept
}

func TestEachExclusionHasAnOpenBug(t *testing.T) {
	for _, e := range exclusions {
		path := "testdata/open/" + e.name + ".list"
		if _, err := os.Stat(path); err != nil {
			t.Errorf("%v. If that bug is fixed, delete its exclusion", err)
			continue
		}
		l, drops := readList(t, path), false
		for i, line := range l {
			drops = drops || e.drops(l[:i], strings.Fields(line))
		}
		if !drops {
			t.Errorf("seeds may still draw all of %s", path)
		}
	}
}
