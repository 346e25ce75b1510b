package chaos

import (
	"bytes"
	"context"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/internal/cli"
)

// withNights turns most backups of half the seeds into nights, and adds others, and prunes. It has its own random
// numbers, so the rest of a list is what it would be without them.
func withNights(drawn list, seed uint64) (changed list) {
	random := rand.New(rand.NewPCG(seed, 6))
	if random.IntN(2) == 0 {
		return drawn
	}
	for i, line := range drawn {
		if line == "backup" && random.IntN(5) > 0 {
			line = "night"
		}
		changed = append(changed, line)
		switch {
		case line == "night" && random.IntN(4) == 0:
			changed = append(changed, []string{"prune 1", "prune 2", "keep-last 1", "keep-last 2"}[random.IntN(4)])
		case line == "roll-back" && random.IntN(2) == 0: // the night before it may be all that has some readings
			changed = append(changed[:len(changed)-1], "night", "lose-spool a1", "lose-spool r1", line, "heal", "night", "keep-last 1")
		case i > 4 && random.IntN(12) == 0:
			changed = append(changed, []string{"night", "night", "broken-night 30ms", "broken-night 200ms"}[random.IntN(4)])
		}
	}
	return changed
}

var backedUp = regexp.MustCompile(`(?m)^(\d{4}-\S+?),`)

// addNight adds one to the shelf. Until an upgrade has ended, the operator makes a file.
func (f *federation) addNight() {
	b := f.newBackup()
	if f.shelf == "" {
		f.shelf = f.newFolder()
	}
	_, err := f.command(8*time.Second, "backup", f.shelf)
	if err != nil {
		f.healNodes()
		_, err = f.command(healWithin, "backup", f.shelf)
	}
	switch {
	case err == nil:
	case strings.Contains(err.Error(), "until then back up to a file"):
		f.backUp()
		return
	case strings.Contains(err.Error(), "the backups of another archive"):
		f.shelf = f.newFolder()
		fallthrough
	default:
		f.operate("backup", f.shelf)
	}
	nights := f.listNights()
	b.file, b.night = f.shelf, nights[len(nights)-1]
	f.backups, f.nights[f.shelf+b.night] = append(f.backups, b), b
	if after := f.newBackup(); after.isExact {
		b.atMost = after.shown
	}
}

func (f *federation) listNights() (names []string) {
	for _, found := range backedUp.FindAllStringSubmatch(f.onShelf("list", "--format", "csv"), -1) {
		names = append(names, found[1])
	}
	return names
}

// breakNight interrupts a backup. If that was quick enough to finish, nobody knows of it.
func (f *federation) breakNight(after time.Duration) {
	if f.shelf != "" {
		_, _ = f.command(after, "backup", f.shelf)
	}
}

// prune keeps the last nights that the operator knows of, which must all be whole afterwards.
func (f *federation) prune(keep int) {
	if f.shelf == "" || f.base != nil {
		return
	}
	args := []string{"--yes"}
	for i, b := range slices.Backward(f.backups) {
		if b.file != f.shelf {
			continue
		}
		keep--
		if keep < 0 {
			args, f.backups = append(args, "--drop", b.night), slices.Delete(f.backups, i, i+1)
		}
	}
	f.onShelf("prune", append(args, "--keep-last", "100")...)
	f.onShelf("verify")
}

// keepLast lets a prune choose. Each reading of a night that it removes must be in one that it keeps.
func (f *federation) keepLast(count string) {
	if f.shelf == "" {
		return
	}
	before := f.listNights()
	f.onShelf("prune", "--yes", "--keep-last", count)
	f.onShelf("verify")
	kept := f.listNights()
	for _, name := range before {
		gone := f.nights[f.shelf+name]
		if gone == nil || slices.Contains(kept, name) {
			continue
		}
		f.backups = slices.DeleteFunc(f.backups, func(b *backup) bool { return b == gone })
		for s, shown := range gone.shown {
			for t := range shown {
				if !slices.ContainsFunc(kept, func(name string) bool { return f.nights[f.shelf+name].mayHave(s, t) }) {
					f.fail(breaks("a prune loses no reading", "only the night %s had that of %v at %s", name, s, clock(t)))
				}
			}
		}
	}
}

// mayHave tells whether a night may have a reading. The operator knows nothing of one that was to be interrupted.
func (b *backup) mayHave(s *source, t int64) bool {
	return b == nil || b.atMost == nil || isAmong(b.atMost[s], t)
}

// onShelf runs a command that needs no archive, and so must succeed.
func (f *federation) onShelf(command string, flags ...string) string {
	var out bytes.Buffer
	code := cli.Main(context.Background(), append([]string{"backups", command, f.shelf}, flags...), &cli.Console{Out: &out, Err: &out})
	f.log.note("lacuna backups %s %s: status %d\n%s", command, strings.Join(flags, " "), code, &out)
	if code != 0 {
		f.fail(breaks("every night is whole", "lacuna backups %s: %s", command, &out))
	}
	return out.String()
}

// restoring returns the command that restores a backup.
func (b *backup) restoring() []string {
	if b.night == "" {
		return []string{"restore", b.file}
	}
	return []string{"restore", b.file, nightFlag + b.night}
}

const nightFlag = "--night="

// untold returns such a command without the flags that refusals have added.
func untold(args []string) []string {
	if len(args) > 2 && strings.HasPrefix(args[2], nightFlag) {
		return args[:3]
	}
	return args[:2]
}

// backUpAsBefore adds a night if there has been one, and otherwise makes a file.
func (f *federation) backUpAsBefore() {
	if f.shelf != "" {
		f.addNight()
	} else {
		f.backUp()
	}
}
