package manual

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/e2e/e2etest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
)

func TestMain(m *testing.M) { e2etest.Main(m) }

// desk is an operator's folder and shell, with some pages of the manual at hand.
type desk struct {
	*testing.T
	dir   string
	pages []string
	env   map[string]string
}

// desks limits the clusters that run at once, since other packages' tests share the machine.
var desks = make(chan struct{}, 5)

func open(t *testing.T, pages ...string) *desk {
	t.Parallel()
	desks <- struct{}{}
	t.Cleanup(func() { <-desks })
	d := &desk{T: t, dir: t.TempDir(), pages: pages}
	d.env = map[string]string{"PATH": d.path("bin") + ":" + os.Getenv("PATH")}
	self, err := os.Executable()
	d.must(errors.Join(err, os.Mkdir(d.path("bin"), 0o700), os.Symlink(self, d.path("bin/lacuna")), os.Symlink(self, d.path("bin/"+e2etest.NextRelease))))
	return d
}

func (d *desk) must(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

func (d *desk) path(name string) string { return filepath.Join(d.dir, name) }

func (d *desk) read(path string) string {
	d.Helper()
	text, err := os.ReadFile(path)
	d.must(err)
	return string(text)
}

// quote returns some words of the pages, with pairs of placeholders and what stands for them.
func (d *desk) quote(words string, pairs ...string) string {
	d.Helper()
	if !slices.ContainsFunc(d.pages, func(page string) bool { return strings.Contains(d.read(filepath.Join(docs, page)), words) }) {
		d.Fatalf("none of %s says %q", d.pages, words)
	}
	return strings.NewReplacer(pairs...).Replace(words)
}

func (d *desk) command(line string) *exec.Cmd {
	cmd := exec.CommandContext(d.Context(), "bash", "-e", "-o", "pipefail", "-c", line)
	cmd.Dir = d.dir
	for name, value := range d.env {
		cmd.Env = append(cmd.Env, name+"="+value)
	}
	return cmd
}

func (d *desk) try(line string) (said string, err error) {
	out, err := d.command(line).CombinedOutput()
	return string(out), err
}

// run runs a line that must succeed, and returns what it printed.
func (d *desk) run(line string) string {
	d.Helper()
	said, err := d.try(line)
	if err != nil {
		d.Fatalf("%s: %v\n%s", line, err, said)
	}
	return said
}

// step runs a command of the page.
func (d *desk) step(words string, pairs ...string) string {
	d.Helper()
	return d.run(d.quote(words, pairs...))
}

func (d *desk) says(line, want string) {
	d.Helper()
	if said := d.run(line); !strings.Contains(said, want) {
		d.Fatalf("%s does not say %q:\n%s", line, want, said)
	}
}

func (d *desk) fails(line, why string) {
	d.Helper()
	if said, err := d.try(line); err == nil || !strings.Contains(said, why) {
		d.Fatalf("%s should fail with %q: %v\n%s", line, why, err, said)
	}
}

// await repeats a step until it gives no error.
func (d *desk) await(what string, step func() error) {
	d.Helper()
	var last error
	defer func() {
		if last != nil {
			d.Logf("%s: %v", what, last)
		}
	}()
	waittest.Within(d, patience, what, func() bool { last = step(); return last == nil })
}

// awaitSaying repeats a line until it succeeds and prints some words.
func (d *desk) awaitSaying(line, want string) {
	d.Helper()
	d.await(line+" says "+want, func() error {
		said, err := d.try(line)
		if err != nil || !strings.Contains(said, want) {
			return errors.Join(err, errors.New(said))
		}
		return nil
	})
}
