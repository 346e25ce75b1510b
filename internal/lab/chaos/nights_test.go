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
			changed = append(changed, "prune "+[]string{"1", "2"}[random.IntN(2)])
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
	nights := backedUp.FindAllStringSubmatch(f.onShelf("list", "--format", "csv"), -1)
	b.file, b.night = f.shelf, nights[len(nights)-1][1]
	f.backups = append(f.backups, b)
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
