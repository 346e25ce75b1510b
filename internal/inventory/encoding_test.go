package inventory

import (
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A sample is a record in base64, followed by a line for each value that it holds. Samples are never
// changed or removed: each stands for records that are on somebody's disk.
const sampleFolder = "testdata/records"

// filled returns a value in which every field is set, each to a value of its own.
func filled[T any]() *T {
	whole, n := new(T), 0
	var fill func(v reflect.Value)
	fill = func(v reflect.Value) {
		switch v.Kind() {
		case reflect.Pointer:
			v.Set(reflect.New(v.Type().Elem()))
			fill(v.Elem())
		case reflect.Struct:
			for i := range v.NumField() {
				if field := v.Type().Field(i); field.IsExported() || field.Anonymous { // only a counted catalog sets the others
					fill(v.Field(i))
				}
			}
		case reflect.Slice:
			v.Set(reflect.MakeSlice(v.Type(), 2, 2))
			fallthrough
		case reflect.Array:
			for i := range min(v.Len(), 3) {
				fill(v.Index(i))
			}
		default:
			n++
			setLeaf(v, n)
		}
	}
	fill(reflect.ValueOf(whole).Elem())
	return whole
}

func fullChange() *Change {
	c := filled[Change]()
	for i := range c.Ending {
		c.Ending[i].Scrapes = nil // an end has no readings
	}
	for _, m := range slices.Concat(c.Machines, c.Intent.Machines) {
		for _, s := range m.Streams {
			s.Corrected.Unfounded = s.Corrected.Unfounded[:1] // there is never more
			s.Corrected.Unfounded[0].To = 1 << 40
		}
	}
	return c
}

func fullRecord() *storedRecord {
	r := filled[storedRecord]()
	for _, machines := range [][]storedMachine{r.Machines.Machines, r.Announced.Machines} {
		for i := range machines {
			machines[i].Site, machines[i].Labels, machines[i].Streams = uint32(i), uint32(i), uint32(i)
		}
	}
	r.Uses = nil
	r.Uses = r.fieldsInUse()
	return r
}

// leaves returns the values under some value that are not zero, by paths such as ".Machines[0].Name".
func leaves(root string, whole any) map[string]reflect.Value {
	found := map[string]reflect.Value{}
	var walk func(path string, v reflect.Value)
	walk = func(path string, v reflect.Value) {
		switch v = reflect.Indirect(v); v.Kind() {
		case reflect.Invalid:
		case reflect.Struct:
			for i := range v.NumField() {
				walk(path+"."+v.Type().Field(i).Name, v.Field(i))
			}
		case reflect.Slice, reflect.Array:
			for i := range v.Len() {
				walk(fmt.Sprintf("%s[%d]", path, i), v.Index(i))
			}
		default:
			if !v.IsZero() {
				found[path] = v
			}
		}
	}
	walk(root, reflect.ValueOf(whole))
	return found
}

func spell(values map[string]reflect.Value) (lines []string) {
	for path, v := range values {
		lines = append(lines, fmt.Sprintf("%s = %#v", path, v.Interface()))
	}
	slices.Sort(lines)
	return lines
}

func spellChange(c *Change) []string { return spell(leaves("", c)) }

// spellRecord gives each machine the lists to which it refers.
func spellRecord(r *storedRecord) []string {
	values := leaves("", r.Change)
	for root, all := range map[string]storedMachines{".Machines": r.Machines, ".Intent.Machines": r.Announced} {
		for i, m := range all.Machines {
			path := fmt.Sprintf("%s[%d]", root, i)
			for field, v := range map[string]any{".Site": all.Sites[m.Site], ".Labels": all.Labels[m.Labels], ".Streams": all.Streams[m.Streams]} {
				maps.Copy(values, leaves(path+field, v))
			}
			m.Site, m.Labels, m.Streams = 0, 0, 0
			maps.Copy(values, leaves(path, m))
		}
	}
	return spell(values)
}

func writeSample(t *testing.T, name string) {
	r := fullRecord()
	path := filepath.Join(sampleFolder, name+".golden")
	text := base64.StdEncoding.EncodeToString(r.encode()) + "\n" + strings.Join(spellRecord(r), "\n") + "\n"
	if err := errors.Join(os.MkdirAll(sampleFolder, 0o750), os.WriteFile(path, []byte(text), 0o600)); err != nil {
		t.Fatal(err)
	}
	t.Errorf("%s is new, since no sample had every field: commit it, and keep the older samples", path)
}

func setLeaf(v reflect.Value, n int) {
	switch {
	case v.CanInt():
		v.SetInt(int64(n))
	case v.CanUint():
		v.SetUint(uint64(n%255 + 1))
	case v.CanFloat():
		v.SetFloat(float64(n) + 0.5)
	case v.Kind() == reflect.Bool:
		v.SetBool(n != 0)
	default:
		v.SetString(fmt.Sprint("text", n))
	}
}

// missingLines returns the lines that are wanted and absent.
func missingLines(got, want []string) []string {
	return slices.DeleteFunc(slices.Clone(want), func(line string) bool { return slices.Contains(got, line) })
}

func reread(t *testing.T, r Record) *Change {
	t.Helper()
	if err := r.Check(); err != nil {
		t.Fatal(err)
	}
	c, err := r.Decode()
	if err != nil {
		t.Fatal(err)
	}
	return c
}

var notInFieldName = regexp.MustCompile(`\[\d+\]| = .*`)

// To add a field, add it and run this test, which writes a sample that has it.
func TestEveryFieldIsPinnedByASample(t *testing.T) {
	unpinned := map[string]bool{}
	for _, line := range spellRecord(fullRecord()) {
		unpinned[notInFieldName.ReplaceAllString(line, "")] = true
	}
	samples, _ := filepath.Glob(filepath.Join(sampleFolder, "*.golden"))
	for _, path := range samples {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		lines := strings.Split(strings.TrimSpace(string(text)), "\n")
		record, err := base64.StdEncoding.DecodeString(lines[0])
		if err != nil {
			t.Fatal(err)
		}
		reread(t, record)
		stored, _ := Record(record).decode()
		if got, want := spellRecord(stored), lines[1:]; !slices.Equal(got, want) {
			t.Fatalf("%s no longer reads as it did; a field's name is part of the format.\nlost %q\nnew %q",
				path, missingLines(got, want), missingLines(want, got))
		}
		for _, line := range lines[1:] {
			delete(unpinned, notInFieldName.ReplaceAllString(line, ""))
		}
	}
	if len(unpinned) > 0 {
		writeSample(t, strings.ToLower(strings.ReplaceAll(slices.Max(slices.Collect(maps.Keys(unpinned)))[1:], ".", "-")))
	}
}

// Equal lists of labels and streams are stored once, so packing must notice every difference.
func TestMachinesThatDifferInOneValueStayApart(t *testing.T) {
	for path := range leaves("", fullChange()) {
		if !strings.HasPrefix(path, ".Change.Machines[0]") {
			continue
		}
		c := fullChange()
		c.Machines[1] = fullChange().Machines[0]
		if v := leaves("", c)[path]; v.Kind() == reflect.Bool {
			v.SetBool(false)
		} else {
			setLeaf(v, 10_000)
		}
		if lost := missingLines(spellChange(reread(t, c.Encode())), spellChange(c)); len(lost) > 0 {
			t.Fatalf("with machines that differ only in %s, storing or loading loses %q", path, lost)
		}
	}
}

func TestAWholeChangeHoldsAllOfASnapshot(t *testing.T) {
	c := fullChange()
	c.Dropped, c.DroppedTokens, c.DroppedMetrics, c.Parent, c.LastMachine = nil, nil, nil, 0, 1000
	for i, m := range c.Machines {
		m.Slice, c.Spare[i].Slice = uint32(i), uint32(i) // a snapshot keeps both in order
	}
	if lost := missingLines(spellChange(Empty().Apply(c).Whole()), spellChange(c)); len(lost) > 0 {
		t.Errorf("Apply or Whole loses %q", lost)
	}
}

func TestEveryFieldInMemoryIsStored(t *testing.T) {
	c := fullChange()
	if lost := missingLines(spellChange(reread(t, c.Encode())), spellChange(c)); len(lost) > 0 {
		t.Errorf("storing or loading loses %q", lost)
	}
}

func FuzzRecord(f *testing.F) {
	f.Add([]byte(fullChange().Encode()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) < recordHeader {
			return
		}
		if change, err := Record(data).Decode(); err == nil {
			if err := change.Encode().Check(); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func BenchmarkRecord(b *testing.B) {
	s := Empty().Apply(Found("id", []placement.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}, placement.NoHorizon))
	var d wire.Declaration
	for i := range 40_000 {
		m := wire.Machine{Name: fmt.Sprint("m", i), Site: fmt.Sprint("site", i%300), Streams: map[string]wire.Stream{}}
		for metric := range 5 {
			m.Streams[fmt.Sprint("metric", metric)] = wire.Stream{Period: wire.Minute, Start: new(now + int64(i%1000)*model.Hour)}
		}
		d.Machines = append(d.Machines, m)
	}
	draft := s.Draft(now - model.Day)
	if err := draft.Declare(&d); err != nil {
		b.Fatal(err)
	}
	s = s.Apply(s.With(draft.Change()))
	record := s.Whole().Encode()
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			s.Whole().Encode()
		}
		b.ReportMetric(float64(len(record)), "bytes")
	})
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			change, _ := record.Decode()
			Empty().Apply(change)
		}
	})
}
