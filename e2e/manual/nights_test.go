package manual

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/backup/objects"
)

// relay scrapes a counter each second, as a series of ticks.
func (d *desk) relay(flags string) {
	var scrapes atomic.Int64
	exporter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, "ticks{cpu=\"0\"} %d\n", scrapes.Add(1))
	}))
	d.Cleanup(exporter.Close)
	process := d.command(fmt.Sprintf("exec lacuna relay --site troon --interval 1s --spool relay.spool --listen %s "+
		"--scrape clock=%s/metrics --series ticks %s >relay.log 2>&1", d.address(), exporter.URL, flags))
	d.must(process.Start())
	d.Cleanup(func() {
		if _, _ = process.Process.Kill(), process.Wait(); d.Failed() {
			d.Log(d.read(d.path("relay.log")))
		}
	})
}

// produced returns a line for each reading of the agents and the relay. It begins with the metric and the machine.
func (d *desk) produced() (lines []string) {
	said, _ := d.try(`for m in running_jobs ticks; do
		lacuna readings $m --from now-1h --to now+1m --format csv 2>/dev/null | tail -n +2 | sed "s/^/$m,/" || true; done`)
	return strings.Fields(said)
}

// awaitMore waits until the archive has all of some lines, and one more with each of some beginnings. It returns all.
func (d *desk) awaitMore(had []string, beginnings ...string) (lines []string) {
	d.Helper()
	d.await("the producers' readings are saved", func() error {
		lines = d.produced()
		if i := slices.IndexFunc(had, func(line string) bool { return !slices.Contains(lines, line) }); i >= 0 {
			return fmt.Errorf("%s is lost", had[i])
		}
		for _, beginning := range beginnings {
			if !slices.ContainsFunc(lines, func(line string) bool { return strings.HasPrefix(line, beginning) && !slices.Contains(had, line) }) {
				return fmt.Errorf("%s has nothing new", beginning)
			}
		}
		return nil
	})
	return lines
}

func TestRecoveringFromALostCluster(t *testing.T) {
	const hour = int64(client.Hour)
	d := open(t, "operations.md", "reference/backup.md", "reference/cluster.md")
	c := d.foundSecured()
	here := []string{"/srv/backups/", "backups/", "https://new:7700", c.nodes[0].URL}
	everyNight := func() string {
		d.step("lacuna backup /srv/backups/ --with-tokens", here...)
		return d.step("lacuna backups prune /srv/backups/ --keep-daily 14 --keep-monthly 12 --yes", here...)
	}
	d.run("lacuna token create sites --role write --site ayr --site troon >site.token")
	d.run("lacuna token create leaked --role read >leaked.token; lacuna token revoke leaked")
	d.agent("n1.ayr", "--token-file site.token")
	d.relay("--token-file site.token")
	everyNight()
	producers := []string{"running_jobs,n1.ayr", "ticks"}
	d.awaitMore(nil, producers...)
	c.write(2)
	inBackup := d.importTwoHours("imported", "i1", c.origin)
	everyNight()

	// After the last night come more readings, a new agent, and two imports, which nobody keeps.
	d.agent("n2.ayr", "--token-file site.token")
	producers = append(producers, "running_jobs,n2.ayr")
	importBoth := func() (continued, both string) {
		return d.importTwoHours("imported", "i1", c.origin+2*hour) + ` --match 'machine="i1"'`, d.importTwoHours("imported", "i2", c.origin)
	}
	continued, both := importBoth()
	answers := d.run(continued + ";" + both)
	saved := d.awaitMore(d.produced(), producers...)
	c.crash(c.nodes...)
	c.wipe(c.nodes...)

	d.step("lacuna backups list /srv/backups/", here...)
	d.step("lacuna backups verify /srv/backups/", here...)
	c.start(c.nodes...)
	c.ready()
	d.step("lacuna restore /srv/backups/ --with-tokens --url https://new:7700", here...)
	d.awaitMore(saved, producers...)
	d.fails("lacuna machines --token-file leaked.token", "token")
	d.fails(inBackup, "vouch") // it lacks i2
	d.says(fmt.Sprintf("lacuna readings imported --from %d --to %d --format json | jq -c '[.stored, .missing]'", c.origin, c.origin+4*hour), "[2,3]")

	importBoth()
	d.step("lacuna machines vouch --yes --url https://new:7700", here...)
	d.saysAgain(continued+";"+both, answers)
	c.sound()
	everyNight()
	d.step("lacuna backups verify /srv/backups/", here...)
}

func TestNightsInABucket(t *testing.T) {
	server, err := url.Parse(os.Getenv("LACUNA_TEST_S3"))
	if err != nil || server.Host == "" {
		t.Skip("runs only with .ci/with-s3")
	}
	d := open(t, "operations.md", "reference/backup.md", "reference/cluster.md")
	cfg := objects.S3Config{Endpoint: "http://" + server.Host, AccessKey: server.User.Username()}
	cfg.SecretKey, _ = server.User.Password()
	place := fmt.Sprint("s3:/", server.Path, "/run-", time.Now().UnixNano())
	bucket, err := objects.S3(place, cfg)
	d.must(err)
	export := d.quote("export AWS_ENDPOINT_URL=https://s3.example.org AWS_ACCESS_KEY_ID=KEY AWS_SECRET_ACCESS_KEY=SECRET",
		"https://s3.example.org", cfg.Endpoint, "=KEY", "="+cfg.AccessKey, "=SECRET", "="+cfg.SecretKey)
	for _, setting := range strings.Fields(export)[1:] {
		name, value, _ := strings.Cut(setting, "=")
		d.env[name] = value
	}

	// Each of these days is an object, so their listing has several pages.
	const days = 1100
	c := d.found(3, "--retention", "forever")
	d.step("lacuna backup s3://backups/lacuna", "s3://backups/lacuna", place)
	d.run(fmt.Sprintf(`(echo time,value; for i in $(seq %d); do echo $((%d + i * %d)),$i; done) >days.csv
		lacuna import --metric daily --machine d1 --site ayr --period 1d days.csv`, days, newYear2020, day))
	daily := "lacuna readings daily --from 2020-01-01 --to 2024-01-01 --format csv"
	want := d.run(daily)
	d.run("lacuna backup " + place)
	d.fails("AWS_SECRET_ACCESS_KEY=wrong lacuna backups list "+place, "signature")
	d.fails("lacuna backups list "+place+"/elsewhere", "has no backups")

	sizes, err := bucket.List(t.Context(), "data")
	if d.must(err); len(sizes) < days {
		t.Fatalf("the bucket lists %d objects", len(sizes))
	}
	names := slices.SortedFunc(maps.Keys(sizes), func(a, b string) int { return int(sizes[a] - sizes[b]) })
	d.must(bucket.Delete(t.Context(), names[0]))
	d.must(bucket.Put(t.Context(), names[1], make([]byte, sizes[names[1]])))
	d.fails("lacuna backups verify "+place, names[0]+" is missing")
	d.fails("lacuna restore "+place, names[1]+" is damaged")
	d.fails("lacuna backups prune --keep-last 1 --yes "+place, "nothing is removed")
	c.write(1)
	d.step("lacuna backup /srv/backups/ --repair", "/srv/backups/", place)
	d.says("lacuna backups prune --keep-last 1 --yes "+place, "kept 1 night")

	c.crash(c.nodes...)
	c.wipe(c.nodes...)
	c.start(c.nodes...)
	c.ready()
	d.run("lacuna restore " + place + "; lacuna machines vouch --yes")
	c.whole()
	d.says(daily, want)
}
