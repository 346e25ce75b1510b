package manual

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const quickStart = docs + "/quick-start.md"

var update = flag.Bool("update", false, "write what the manual's examples print into its pages")

var (
	consoleBlock = regexp.MustCompile("(?s)```console\n.*?```")
	// A command follows a prompt, and goes on for as long as its lines end in a backslash or a single quote is open.
	prompted = regexp.MustCompile(`(?m)^\$ (?:\\\n|'[^']*'|[^'\n])*\n`)
	// A change of leader may use a version up, and the id of a correction differs from run to run.
	varying = regexp.MustCompile(`\d+ of the inventory|\b[0-9a-f]{16}\b`)
)

// Each page's examples follow those of the quick start. They ask about fixed dates, so what they print never varies.
func TestExamplesPrintWhatTheManualShows(t *testing.T) {
	for path, text := range texts(t, `\.md$`, "README.md", "docs") {
		if !consoleBlock.MatchString(text) {
			continue
		}
		t.Run(filepath.Base(path), func(t *testing.T) {
			c := open(t).emptyArchive()
			if path != quickStart {
				c.replay(c.read(quickStart))
			}
			switch replayed := c.replay(text); {
			case varying.ReplaceAllString(replayed, "") == varying.ReplaceAllString(text, ""):
			case *update:
				c.must(os.WriteFile(path, []byte(replayed), 0o644))
			default:
				t.Errorf("%s shows other output. If this is right, run: go test ./e2e/manual -run Examples -update\n%s",
					path, strings.Join(consoleBlock.FindAllString(replayed, -1), "\n"))
			}
		})
	}
}

// emptyArchive starts a cluster like that of `lacuna up`, in a folder that has the manual's example files.
func (d *desk) emptyArchive() *cluster {
	c := d.plan("real", 3, "--retention", "forever")
	c.start(c.nodes...)
	c.ready()
	manual, err := filepath.Abs(docs)
	d.must(err)
	d.must(os.Symlink(manual, d.path("docs")))
	// On a busy machine a node may answer 503, after which curl should try again as the commands do.
	d.must(os.WriteFile(d.path(".curlrc"), []byte("fail\nretry = 120\nretry-delay = 1\n"), 0o600))
	d.env["HOME"] = d.dir
	return c
}

// local points a line of the manual at this cluster.
func (c *cluster) local(line string) string {
	return strings.ReplaceAll(line, "127.0.0.1:7700", c.nodes[0].flags["--listen"])
}

// replay runs the commands in a page's console blocks, and returns the page with what they have printed.
func (c *cluster) replay(page string) string {
	return consoleBlock.ReplaceAllStringFunc(page, func(block string) string {
		var replayed strings.Builder
		for _, line := range prompted.FindAllString(block, -1) {
			replayed.WriteString(line + c.run(c.local(strings.TrimPrefix(line, "$ "))))
		}
		return "```console\n" + replayed.String() + "```"
	})
}

// exampleArchive is the archive that a reader has after the quick start.
func (d *desk) exampleArchive() *cluster {
	c := d.emptyArchive()
	c.replay(d.read(quickStart))
	return c
}

func TestAskingAboutThePresentAndChangingMachines(t *testing.T) {
	c := open(t, "asking.md", "reference/correcting.md", "troubleshooting.md").exampleArchive()
	c.says(c.quote("lacuna now running_jobs --by site --estimate"), "troon")
	for _, expr := range []string{
		"avg_over_time(sum by (site) (running_jobs)[1h:])",
		"max_over_time(sum by (site) (running_jobs)[1h:])",
	} {
		c.says("lacuna eval --time 2025-09-03T12:00 --require-exact '"+c.quote(expr)+"'", " 74 ")
	}
	c.says(c.quote("lacuna holes running_jobs --from now-1d"), "n1.troon")
	c.step("lacuna machines hold --yes")
	c.step("lacuna machines change n1.ayr --site troon --label gpu=l4 --yes")
	c.says(`lacuna machines --match 'gpu="l4"'`, "troon")
	c.says(`lacuna query running_jobs --match 'site="ayr"' --from 2025-09-03 --to 2025-09-04`, " 74 ")
	c.fails(c.quote("lacuna machines change n2.ayr --metric running_jobs --max 32"), "--yes")
	c.fails("lacuna machines change n2.ayr --label gpu=l4 --yes "+c.quote("--since TIME --backdate", "TIME", "2025-09-15"), "conflict")
	c.run(c.quote("lacuna machines give-up NAME --before 2025-10-01", "NAME", "n2.ayr") + " --yes")
	c.run(c.quote("lacuna machines retire NAME --metric target/slurm", "NAME", "head.ayr") + " --yes")
	c.run(c.quote("lacuna machines close NAME", "NAME", "n1.troon") + " --yes")
	c.run(`lacuna query running_jobs --match 'machine="n1.troon"' --from 2025-09 --to 2025-10 --require-complete`)
}

func TestThePythonExample(t *testing.T) {
	const python = "/usr/bin/python3"
	if exec.Command(python, "-c", "import pandas").Run() != nil {
		t.Skip("the system's Python has no pandas")
	}
	c := open(t, "reference/clients.md").exampleArchive()
	c.save("example.py", c.block("import lacuna")+`
print(frame["complete"].tolist())`)
	c.says("PYTHONPATH=$(realpath docs/../python) "+python+" -B example.py", "[True, False, True, True, True]")
}
