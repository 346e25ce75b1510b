package store_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

// The sample of format 1 stands in for day files, whose encoder may improve while their format stays.
func TestTheManifestAndTheIndexKeepTheirBytes(t *testing.T) {
	fs := formatOneDisk(t)
	r := openOn(t, fs)
	r.format = 2
	r.chore()
	for name, version := range map[string]string{"manifest": "2", "index": "1"} {
		content, err := vfs.ReadFile(fs, filesNamed(fs, name)[0])
		must(t, err)
		goldentest.Compare(t, name, version, content)
	}
}

func TestAPullKeepsItsBytes(t *testing.T) {
	run := model.Fact{Source: 7, Period: 1000, Step: 1000, Epoch: origin, Seq: 1, Time: origin,
		Values: []float64{1, 2.5, 3, 4, 5}}
	end := model.Fact{Source: 7, Kind: model.End, Period: 1000, Step: 1000, Seq: 2, Time: origin + 9000}
	giver, taker := openOn(t, memfs.New()), openOn(t, memfs.New())
	giver.Apply([]model.Fact{run, end})
	taker.Apply([]model.Fact{run.Slice(0, 1), run.Slice(3, 4)})
	var talk []byte
	for p := taker.NewPull(); p.Request() != nil; {
		reply, err := giver.Give(p.Request())
		must(t, err)
		talk = fmt.Appendf(talk, "%x: %x\n", p.Request(), reply)
		facts, err := p.Take(reply)
		must(t, err)
		taker.Apply(facts)
	}
	// The list of files, and the request for the first.
	p := openOn(t, memfs.New()).NewPull()
	reply, err := openOn(t, formatOneDisk(t)).Give(p.Request())
	must(t, err)
	_, err = p.Take(reply)
	must(t, err)
	goldentest.Compare(t, "pull", "2", fmt.Appendf(talk, "%x\n%x\n", reply, p.Request()))
}

// The later samples are that of format 1, as the program that introduced each format converted it. Never replace one.
func TestLaterFormatsOpenWhole(t *testing.T) {
	wantReadings, wantHoles := openOn(t, formatOneDisk(t)).everything()
	for _, format := range []string{"format-2", "format-3"} {
		fs := sampleDisk(t, "testdata/"+format)
		r := openOn(t, fs)
		if readings, holes := r.everything(); !slices.Equal(readings, wantReadings) || !slices.Equal(holes, wantHoles) {
			t.Errorf("in %s, the readings or the holes differ", format)
		}
		must(t, r.Scrub(func(int) error { return nil }))
		checkIndex(t, fs)
	}
}

func TestAManifestOfVersionThreeKeepsItsBytesAndRefusesUnknownSections(t *testing.T) {
	fs := sampleDisk(t, "testdata/format-3")
	_, err := openOn(t, fs).Salvage() // which writes it anew
	must(t, err)
	content, err := vfs.ReadFile(fs, "shard/manifest")
	must(t, err)
	goldentest.Compare(t, "manifest", "3", content)
	volume, err := vfs.ReadFile(fs, filesNamed(fs, "index")[0])
	must(t, err)
	goldentest.Compare(t, "index", "2", volume)
	content = append(content[:len(content)-4], 3, 0)
	must(t, vfs.WriteFile(fs, "shard/manifest", binary.LittleEndian.AppendUint32(content, codec.Checksum(content))))
	if _, err := store.Open(fs, "shard", store.Options{}); err == nil || !strings.Contains(err.Error(), "run a newer Lacuna") {
		t.Errorf("an unknown section gave %v", err)
	}
}
