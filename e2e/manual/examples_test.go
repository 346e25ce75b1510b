package manual

import (
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "write what the manual's examples print into its pages")

var (
	consoleBlock = regexp.MustCompile("(?s)```console\n.*?```")
	// A command follows a prompt, and goes on for as long as its lines end in a backslash or a single quote is open.
	prompted = regexp.MustCompile(`(?m)^\$ (?:\\\n|'[^']*'|[^'\n])*\n`)
	// A change of leader may use a version up.
	version = regexp.MustCompile(`\d+ of the inventory`)
)

// Each page's examples follow those of the quick start. They ask about fixed dates, so what they print never varies.
func TestExamplesPrintWhatTheManualShows(t *testing.T) {
	const first = docs + "/quick-start.md"
	start := texts(t, "", "docs/quick-start.md")[first]
	for path, text := range texts(t, `\.md$`, "README.md", "docs") {
		if !consoleBlock.MatchString(text) {
			continue
		}
		t.Run(filepath.Base(path), func(t *testing.T) {
			c := open(t).emptyArchive()
			if path != first {
				c.replay(start)
			}
			switch replayed := c.replay(text); {
			case version.ReplaceAllString(replayed, "") == version.ReplaceAllString(text, ""):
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
	d.env["CURL_HOME"] = d.dir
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
