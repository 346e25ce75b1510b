package origin

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/lacuna-archive/lacuna/model"
)

// maxFrame is far over the 1 MiB that Prometheus sends by default.
const maxFrame = 64 << 20

var errBrokenOff = errors.New("its answer broke off, or is damaged: see its log")

// remoteRead asks for chunks as they are stored. Unlike a query, that gives stale markers, and the external labels
// that remote write has too.
func (s *Server) remoteRead(ctx context.Context, selector Selector, span model.Span, visit func(*Series) error) error {
	query := &prompb.Query{StartTimestampMs: span.From, EndTimestampMs: span.To - 1}
	for _, m := range selector {
		query.Matchers = append(query.Matchers, &prompb.LabelMatcher{Type: prompb.LabelMatcher_Type(m.Type), Name: m.Name, Value: m.Value})
	}
	body, err := (&prompb.ReadRequest{
		Queries: []*prompb.Query{query}, AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{prompb.ReadRequest_STREAMED_XOR_CHUNKS},
	}).Marshal()
	if err != nil {
		return err
	}
	return s.call(ctx, "read", nil, snappy.Encode(nil, body), func(r *http.Response) error {
		if kind := r.Header.Get("Content-Type"); !strings.HasPrefix(kind, "application/x-streamed-protobuf") {
			return fmt.Errorf("it answers with %.80q, and not with chunks: %s", kind, checkAddress)
		}
		return readFrames(bufio.NewReaderSize(r.Body, 1<<16), span, visit)
	})
}

func readFrames(r *bufio.Reader, span model.Span, visit func(*Series) error) error {
	series := &Series{} // it may go on in the next frame
	for {
		frame, err := readFrame(r)
		if errors.Is(err, io.EOF) {
			return visit(series)
		} else if err != nil {
			return err
		}
		for _, part := range frame.ChunkedSeries {
			if !slices.EqualFunc(part.Labels, series.Labels, func(a, b prompb.Label) bool { return a.Name == b.Name && a.Value == b.Value }) {
				if err := visit(series); err != nil {
					return err
				}
				series = &Series{Labels: part.Labels, Samples: make([]Sample, 0, min(len(series.Samples), 120*len(part.Chunks)))}
			}
			if err := series.unpack(part.Chunks, span); err != nil {
				return err
			}
		}
	}
}

func readFrame(r *bufio.Reader) (frame prompb.ChunkedReadResponse, _ error) {
	size, err := binary.ReadUvarint(r)
	if err != nil {
		return frame, err
	} else if size > maxFrame {
		return frame, errBrokenOff
	}
	b := make([]byte, 4+size)
	if _, err := io.ReadFull(r, b); err != nil || binary.BigEndian.Uint32(b) != crc32.Checksum(b[4:], crc32.MakeTable(crc32.Castagnoli)) {
		return frame, errBrokenOff
	}
	err = frame.Unmarshal(b[4:])
	return frame, err
}

func (s *Series) unpack(chunks []prompb.Chunk, span model.Span) error {
	var it chunkenc.Iterator
	for _, packed := range chunks {
		chunk, err := chunkenc.FromData(chunkenc.Encoding(packed.Type), packed.Data)
		if err != nil {
			return err
		}
		it = chunk.Iterator(it)
		for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
			sample := Sample{it.AtT(), math.NaN()}
			if kind == chunkenc.ValFloat {
				_, sample.Value = it.At()
			} else if _, histogram := it.AtFloatHistogram(nil); value.IsStaleNaN(histogram.Sum) {
				sample.Value = histogram.Sum
			}
			if span.Contains(sample.Time) {
				s.Samples = append(s.Samples, sample)
			}
		}
		if it.Err() != nil {
			return it.Err()
		}
	}
	return nil
}
