package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// A binary stream of readings is records, each a kind, a 32-bit length and a body.
// The totals come last, so that a stream that breaks off cannot pass for a whole one.
const (
	sourceRecord      = 'S'
	scrapesRecord     = 'T'
	targetRecord      = 'N'
	correctionsRecord = 'C' // comes just before the end
	endRecord         = 'E'
	recordHead        = 5
	// recordReadings is the most readings in one record.
	recordReadings = 1 << 20
)

var errDamagedReadings = errors.New("the binary readings are damaged or of another version: use a client that matches the archive, or JSON")

// AppendSourceReadings appends one source of a binary stream of readings. A source
// may go on in further records that hold only its machine, its term and more runs.
func AppendSourceReadings(b []byte, s *SourceReadings) []byte {
	if s.Target != "" {
		b = endRecordAt(appendString(append(b, targetRecord, 0, 0, 0, 0), s.Target), len(b))
	}
	at := len(b)
	b = beginSource(b, &s.Report)
	if len(s.Runs) > 0 && s.Runs[0].Scrapes != nil {
		b[at] = scrapesRecord
		for _, run := range s.Runs {
			b = appendNumbers(b, int64(len(run.Times)), run.Epoch, run.Seq)
			b = scrape.Append(codec.AppendTimes(b, run.Times), run.Scrapes)
		}
		return endRecordAt(b, at)
	}
	room := recordReadings
	var epoch, seq int64
	for _, run := range s.Runs {
		for len(run.Values) > 0 {
			if room == 0 {
				b = endRecordAt(b, at)
				at, room, epoch, seq = len(b), recordReadings, 0, 0
				b = beginSource(b, &Report{Machine: s.Machine, Term: s.Term})
			}
			n := min(room, len(run.Values))
			b = binary.AppendVarint(appendNumbers(b, int64(n), run.Epoch-epoch), run.Seq-seq)
			b = codec.AppendValues(codec.AppendTimes(b, run.Times[:n]), run.Values[:n])
			run = StoredRun{Epoch: run.Epoch, Seq: run.Seq + int64(n), Times: run.Times[n:], Values: run.Values[n:]}
			room, epoch, seq = room-n, run.Epoch, run.Seq
		}
	}
	return endRecordAt(b, at)
}

// AppendReadingsEnd ends a binary stream of readings with all of r but Sources.
func AppendReadingsEnd(b []byte, r *Readings) []byte {
	if at := len(b); len(r.Corrections) > 0 {
		b = endRecordAt(appendCorrections(append(b, correctionsRecord, 0, 0, 0, 0), r.Corrections), at)
	}
	at := len(b)
	b = appendString(append(b, endRecord, 0, 0, 0, 0), r.Metric)
	b = r.append(appendNumbers(b, r.From, r.To, int64(r.Inventory), bit(r.Complete)))
	for _, site := range r.Sites {
		b = appendString(b, site)
	}
	return endRecordAt(b, at)
}

func beginSource(b []byte, r *Report) []byte {
	return AppendHoles(AppendReport(append(b, sourceRecord, 0, 0, 0, 0), r), r)
}

func endRecordAt(b []byte, at int) []byte {
	binary.LittleEndian.PutUint32(b[at+1:], uint32(len(b)-at-recordHead))
	return b
}

// DecodeReadings reads a binary stream of readings, calls each once for every
// source, and returns the totals. The source is valid only during the call. Records of scrapes are not joined.
func DecodeReadings(stream io.Reader, each func(*SourceReadings) error) (*Readings, error) {
	var (
		body   bytes.Buffer
		head   [recordHead]byte
		source *SourceReadings
		runs   runDecoder
		target string // of the next record
		named  []Correction
	)
	for {
		body.Reset()
		_, err := io.ReadFull(stream, head[:])
		if err == nil {
			_, err = io.CopyN(&body, stream, int64(binary.LittleEndian.Uint32(head[1:])))
		}
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return nil, err
		}

		d := &recordDecoder{Reader: codec.Reader{B: body.Bytes()}}
		var report Report
		var totals *Readings
		switch head[0] {
		case targetRecord:
			target = d.string()
			if d.Err() == nil {
				continue
			}
		case correctionsRecord:
			named = d.corrections()
			if d.Err() == nil {
				continue
			}
		case sourceRecord, scrapesRecord:
			report.Target, target = target, ""
			d.report(&report)
			d.holes(&report)
		case endRecord:
			totals = &Readings{Metric: d.string(), From: d.number(), To: d.number(), Inventory: d.Uvarint(), Complete: d.number() != 0, Counts: d.counts()}
			totals.Corrections = named
			for len(d.B) > 0 && d.Err() == nil {
				totals.Sites = append(totals.Sites, d.string())
			}
		default:
			d.Fail()
		}
		if d.Err() != nil {
			return nil, errDamagedReadings
		}
		if source != nil && (totals != nil || head[0] == scrapesRecord || !source.SameSource(&report)) {
			if err := each(source); err != nil {
				return nil, err
			}
			source = nil
		}
		if totals != nil {
			return totals, nil
		}
		if source == nil {
			source = &SourceReadings{Report: report, Runs: []StoredRun{}}
			runs.times, runs.values = runs.times[:0], runs.values[:0]
		}
		if head[0] == scrapesRecord {
			readScrapes(d, source)
		} else {
			runs.read(d, source)
		}
		if d.Err() != nil {
			return nil, errDamagedReadings
		}
	}
}

func readScrapes(d *recordDecoder, s *SourceReadings) {
	for len(d.B) > 0 && d.Err() == nil {
		n := d.Int(len(d.B))
		if n == 0 {
			d.Fail()
		}
		s.Runs = append(s.Runs, StoredRun{Epoch: d.number(), Seq: d.number(), Times: d.Times(nil, n), Scrapes: d.Scrapes(n)})
	}
}

// runDecoder holds one source's times and values, in memory that the next reuses.
type runDecoder struct {
	times  []int64
	values []float64
}

// read adds the rest of a record to s. It rejoins a run that records cut in two.
func (r *runDecoder) read(d *recordDecoder, s *SourceReadings) {
	var epoch, seq int64
	for room := recordReadings; len(d.B) > 0; {
		n := d.Int(room)
		epoch += d.number()
		seq += d.Varint()
		at := len(r.values)
		r.times, r.values = d.Times(r.times, n), d.Values(r.values, n)
		if n == 0 || d.Err() != nil {
			d.Fail()
			return
		}
		run := StoredRun{Epoch: epoch, Seq: seq}
		if last := len(s.Runs) - 1; last >= 0 && s.Runs[last].Epoch == epoch && s.Runs[last].Seq+int64(len(s.Runs[last].Values)) == seq {
			run, s.Runs = s.Runs[last], s.Runs[:last]
			at -= len(run.Values)
		}
		run.Times, run.Values = slices.Clip(r.times[at:]), slices.Clip(r.values[at:])
		s.Runs = append(s.Runs, run)
		room, seq = room-n, seq+int64(n)
	}
}
