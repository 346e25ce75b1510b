package e2e

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// recordReader reads a group so that some kind of record is the last thing read.
type recordReader func(*dayfile.Group, *dayfile.Head) error

func numbered(record func(*dayfile.Head) dayfile.Record) recordReader {
	return func(g *dayfile.Group, h *dayfile.Head) error {
		_, err := g.Bytes(record(h))
		return err
	}
}

// recordsOf names each kind of record that a group has.
func recordsOf(kind dayfile.Kind) map[string]recordReader {
	records := map[string]recordReader{
		"head":    nil,
		"numbers": func(g *dayfile.Group, _ *dayfile.Head) error { _, err := g.Numbering(0); return err },
	}
	switch kind {
	case dayfile.Loose:
		records["index"], records["contents"] = nil, nil
		records["block"] = func(g *dayfile.Group, _ *dayfile.Head) error { _, err := g.Runs(nil, 0, model.Always); return err }
		return records
	case dayfile.Rows:
		records["checkpoint"] = numbered(func(h *dayfile.Head) dayfile.Record { return h.CheckpointRecord(0, 0) })
		records["tile"] = numbered(func(h *dayfile.Head) dayfile.Record { return h.TileRecord(0, 5) })
	case dayfile.Columns:
		records["values"] = numbered(func(h *dayfile.Head) dayfile.Record { return h.ValuesRecord(0, 5) })
	}
	records["jitter"] = func(g *dayfile.Group, _ *dayfile.Head) error { _, err := g.Offsets(0); return err }
	for i, name := range []string{"hours", "presence", "totals", "chains"} {
		records[name] = numbered(func(*dayfile.Head) dayfile.Record { return dayfile.HoursRecord + dayfile.Record(i) })
	}
	if kind == dayfile.Columns {
		records["totals"] = func(g *dayfile.Group, _ *dayfile.Head) error { return g.AreasBefore(make([]exact.Sum, 1), []int{650}) }
	}
	for i, name := range []string{"sums", "absent", "greatest", "least"} {
		records[name] = numbered(func(h *dayfile.Head) dayfile.Record { return h.FigureRecord(dayfile.Figure(i), 0) })
	}
	return records
}

// lastRead remembers the middle of the last read.
type lastRead struct {
	io.ReaderAt
	middle int64
}

func (r *lastRead) ReadAt(b []byte, offset int64) (int, error) {
	r.middle = offset + int64(len(b)/2)
	return r.ReaderAt.ReadAt(b, offset)
}

// placeOf returns a byte of some record of a part that has one group.
func placeOf(t *testing.T, part []byte, midnight int64, kind dayfile.Kind, record string) int64 {
	reads := &lastRead{ReaderAt: bytes.NewReader(part)}
	file, err := dayfile.Open(reads, int64(len(part)), midnight)
	if must(t, err); record == "index" {
		return reads.middle
	}
	entries, err := file.Contents(file.Metrics()[0])
	if must(t, err); record == "contents" {
		return reads.middle
	}
	if len(entries) != 1 || entries[0].Kind != kind {
		t.Fatalf("the part has the groups %+v", entries)
	}
	var g dayfile.Group
	g.Open(file, &entries[0])
	head, err := g.Head()
	if must(t, err); record == "head" {
		return reads.middle
	}
	reads.middle = 0
	if must(t, recordsOf(kind)[record](&g, head)); reads.middle == 0 {
		t.Fatalf("the group has no %s", record)
	}
	return reads.middle
}

// writeGroup writes a day of twelve machines of one site, which makes one group of some kind.
func writeGroup(t *testing.T, c *client.Client, midnight int64, kind dayfile.Kind) {
	const period, slots = 30_000, 2880
	rng := rand.New(rand.NewPCG(1, 1))
	declaration, w := client.Declaration{Backdate: true}, client.Write{}
	for i := range int64(12) {
		name := fmt.Sprintf("m%02d", i)
		declaration.Machines = append(declaration.Machines, client.Machine{Name: name, Site: "s", Start: &midnight,
			Streams: map[string]client.Stream{"m": {Period: period, Hold: period, Min: new(client.Float(0)), Max: new(client.Float(99))}}})
		run := client.Run{Machine: name, Metric: "m", Epoch: midnight, Seq: 1}
		for slot := range int64(slots) {
			value := float64(rng.IntN(9))
			if kind == dayfile.Columns {
				value = rng.Float64()
			}
			if slot != 100+7*i && (kind != dayfile.Loose || slot%3 != 2) && slot < slots-1 {
				run.Times, run.Values = append(run.Times, midnight+slot*period+rng.Int64N(90)), append(run.Values, value)
				continue
			}
			if len(run.Values) > 0 {
				w.Runs = append(w.Runs, run)
			}
			run.Seq, run.Times, run.Values = slot+2, nil, nil
		}
	}
	_, err := c.Declare(t.Context(), declaration)
	must(t, err)
	result, err := c.Write(t.Context(), &w)
	must(t, err)
	must(t, result.Err())
}

// askEveryWay returns answers that between them rest on every record of a day.
func askEveryWay(t *testing.T, c *client.Client, midnight int64) (answers []string) {
	for _, offset := range []int64{0, 1_230_045} {
		for _, q := range []client.Query{{Then: "avg"}, {Then: "max"}, {Over: "sum"}, {Over: "min"}, {Over: "max"}, {Over: "last"}} {
			q.Metric, q.From, q.To, q.Step = "m", midnight+offset, midnight+model.Day, client.Hour
			a, err := c.Query(t.Context(), q)
			must(t, err)
			answers = append(answers, fmt.Sprint(q, a.Counts, a.Series))
		}
	}
	readings, err := c.Readings(t.Context(), client.Selection{Metric: "m", From: midnight, To: midnight + model.Day})
	must(t, err)
	for _, s := range readings.Sources {
		answers = append(answers, fmt.Sprint(s.Runs, s.Gaps))
	}
	return answers
}

func hasSalvaged(t *testing.T, url string, times int) bool {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/metrics", nil)
	must(t, err)
	reply, err := http.DefaultClient.Do(request)
	must(t, err)
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	must(t, err)
	return strings.Contains(string(text), fmt.Sprintf("\nlacuna_replica_salvages_total %d\n", times))
}

// solePart waits until a node has all its facts in one part, and returns that.
func solePart(t *testing.T, c *nodetest.Cluster, i int, disk *memfs.FS) (path string, content []byte) {
	waittest.Eventually(t, "the node has one part, and has set none aside", func() bool {
		c.Node(i).CheckpointSoon()
		must(t, c.Node(i).MergeDays())
		files := slices.DeleteFunc(disk.Files(c.Config(i).Dir), func(name string) bool { return !strings.Contains(name, ".part") })
		if len(files) != 1 || filepath.Ext(files[0]) != ".part" {
			return false
		}
		path = files[0]
		content, _ = vfs.ReadFile(disk, path)
		return len(content) > 0 && c.Node(i).Cluster(t.Context()).Nodes[i].Bytes == int64(len(content))
	})
	return path, content
}

func TestADamagedByteInAnyRecordIsRepairedAndChangesNoAnswer(t *testing.T) {
	for kind, name := range []string{dayfile.Rows: "rows", dayfile.Columns: "columns", dayfile.Loose: "loose"} {
		t.Run(name, func(t *testing.T) {
			c, disks := startOnMemory(t)
			kind, midnight := dayfile.Kind(kind), model.Floor(time.Now().UnixMilli(), model.Day)-3*model.Day
			writeGroup(t, c.Client(), midnight, kind)
			want := askEveryWay(t, c.Client(), midnight)
			status, err := c.Client().Cluster(t.Context())
			must(t, err)
			shard := status.Shards[slices.IndexFunc(status.Shards, func(s client.Shard) bool { return len(s.Sites) > 0 })]
			home := slices.IndexFunc(status.Nodes, func(n client.Node) bool { return n.Name == shard.Replicas[0] })
			salvages := 0
			for _, record := range slices.Sorted(maps.Keys(recordsOf(kind))) {
				path, content := solePart(t, c, home, disks[home])
				content[placeOf(t, content, midnight, kind, record)] ^= 1
				must(t, disks[home].Damage(path, func([]byte) []byte { return content }))
				if record == "index" || record == "contents" { // a running node has read those already
					c.Stop(home)
					c.Start(home)
					salvages = 0
				}
				salvages++
				check := func() {
					if !slices.Equal(askEveryWay(t, c.Client(home), midnight), want) {
						t.Fatalf("damage to the %s changes an answer", record)
					}
				}
				waittest.Eventually(t, "the damage to the "+record+" is found", func() bool {
					check()
					return hasSalvaged(t, c.URL(home), salvages)
				})
				c.WaitReady()
				check()
			}
		})
	}
}
