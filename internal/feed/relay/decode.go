package relay

import (
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"strings"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// maxBody limits a request, packed and unpacked. Senders' requests are a few hundred kB.
	maxBody = 32 << 20
	// maxLabels limits those of all its series, written out.
	maxLabels = 2 * maxBody
	// maxSeries limits one TimeSeries message, and maxSymbols the names and values of labels in a
	// request. Both take many times their size to unpack.
	maxSeries, maxSymbols = 1 << 20, 1 << 20
	// These fields hold a series in version 1.0, and a symbol and a series in version 2.0.
	seriesField, symbolField, seriesFieldV2 = 1, 4, 5
)

var errLongLabels = fmt.Errorf("the labels of the request are over %d MiB when written out: lower max_samples_per_send", maxLabels>>20)

// labelSet is the labels of a series.
type labelSet []prompb.Label

func (s labelSet) get(name string) string {
	for i := range s {
		if s[i].Name == name {
			return s[i].Value
		}
	}
	return ""
}

// isMalformed tells whether a series lacks a name, or has a label twice in a row. Senders sort their labels.
func (s labelSet) isMalformed() bool {
	for i := 1; i < len(s); i++ {
		if s[i].Name == s[i-1].Name {
			return true
		}
	}
	return s.get(nameLabel) == ""
}

func (s labelSet) String() string {
	pairs := make([]string, len(s))
	for i, label := range s {
		pairs[i] = label.Name + "=" + label.Value
	}
	return "{" + strings.Join(pairs, ",") + "}"
}

// sent is a series as the sender gave it. It is valid only until the next is unpacked.
type sent struct {
	labels  labelSet
	samples []prompb.Sample
	// histograms has the time and the sum of each.
	histograms []prompb.Sample
}

// at returns one of its samples, or of the histograms that follow them.
func (s *sent) at(i int) prompb.Sample {
	if i < len(s.samples) {
		return s.samples[i]
	}
	return s.histograms[i-len(s.samples)]
}

// decoder visits the series of a message one at a time, so that memory goes only to those wanted.
type decoder func(message []byte, visit func(*sent)) error

// decoders holds one for each value of the content type's proto parameter.
var decoders = map[string]decoder{
	"": decodeV1, "prometheus.WriteRequest": decodeV1, protoV2: decodeV2,
}

const protoV2 = "io.prometheus.write.v2.Request"

func isVersion2(req *http.Request) bool {
	return strings.Contains(req.Header.Get("Content-Type"), protoV2)
}

// unpack returns the protobuf message in a request, and the body as it came.
func unpack(w http.ResponseWriter, req *http.Request) (body []byte, came packet, status int, err error) {
	// Senders of later versions, and of other encodings, fall back when they get 415.
	kind, params, _ := mime.ParseMediaType(req.Header.Get("Content-Type"))
	if kind != "application/x-protobuf" || decoders[params["proto"]] == nil || req.Header.Get("Content-Encoding") != "snappy" {
		return nil, came, http.StatusUnsupportedMediaType,
			errors.New("send remote write 1.0 or 2.0, with Content-Type: application/x-protobuf and Content-Encoding: snappy")
	}
	tooLarge := fmt.Errorf("the request is over %d MiB: lower max_samples_per_send", maxBody>>20)
	packed, status, err := readBody(w, req, maxBody, tooLarge)
	if err != nil {
		return nil, came, status, err
	}
	if size, err := snappy.DecodedLen(packed); err == nil && size > maxBody {
		return nil, came, http.StatusRequestEntityTooLarge, tooLarge
	}
	if body, err = snappy.Decode(nil, packed); err != nil {
		return nil, came, http.StatusBadRequest, fmt.Errorf("the body is not in Snappy's block format: %w", err)
	}
	return body, packet{params["proto"], string(packed)}, 0, nil
}

// readBody reads a body of at most some bytes.
func readBody(w http.ResponseWriter, req *http.Request, most int64, tooLarge error) (body []byte, status int, err error) {
	body, err = io.ReadAll(steady{http.MaxBytesReader(w, req.Body, most), w, time.Now().Add(uploadLimit)})
	if limit := (*http.MaxBytesError)(nil); errors.As(err, &limit) {
		return nil, http.StatusRequestEntityTooLarge, tooLarge
	} else if err != nil {
		return nil, http.StatusServiceUnavailable, fmt.Errorf("reading the request: %w", err)
	}
	return body, 0, nil
}

const (
	// A request holds one of few turns while it is read. It gets uploadLimit, and no stall beyond stallLimit.
	uploadLimit = time.Minute
	stallLimit  = 5 * time.Second
)

// steady reads the body of a request within those limits.
type steady struct {
	io.Reader
	w        http.ResponseWriter
	deadline time.Time
}

func (s steady) Read(p []byte) (int, error) {
	// Without a connection there is no deadline to set, and no stall.
	_ = http.NewResponseController(s.w).SetReadDeadline(time.Now().Add(min(stallLimit, time.Until(s.deadline))))
	return s.Reader.Read(p)
}

// eachField visits the contents of a repeated field of a message.
func eachField(message []byte, wanted protowire.Number, visit func([]byte) error) error {
	for len(message) > 0 {
		field, kind, size := protowire.ConsumeField(message)
		if size < 0 {
			return protowire.ParseError(size)
		}
		whole := message[:size]
		if message = message[size:]; field != wanted || kind != protowire.BytesType {
			continue
		}
		if size > maxSeries {
			return errors.New("a series is over 1 MiB: lower max_samples_per_send")
		}
		_, _, tagSize := protowire.ConsumeTag(whole)
		content, _ := protowire.ConsumeBytes(whole[tagSize:])
		if err := visit(content); err != nil {
			return err
		}
	}
	return nil
}

func decodeV1(message []byte, visit func(*sent)) error {
	var ts prompb.TimeSeries
	var s sent
	err := eachField(message, seriesField, func(content []byte) error {
		ts = prompb.TimeSeries{Labels: ts.Labels[:0], Samples: ts.Samples[:0]}
		if err := ts.Unmarshal(content); err != nil {
			return err
		}
		s = sent{ts.Labels, ts.Samples, s.histograms[:0]}
		for i := range ts.Histograms {
			s.histograms = append(s.histograms, prompb.Sample{Timestamp: ts.Histograms[i].Timestamp, Value: ts.Histograms[i].Sum})
		}
		visit(&s)
		return nil
	})
	if err != nil || s.labels != nil {
		return err
	}
	return eachField(message, seriesFieldV2, func([]byte) error {
		return errors.New("it is of version 2.0, so its Content-Type needs ;proto=io.prometheus.write.v2.Request")
	})
}

func decodeV2(message []byte, visit func(*sent)) error {
	if err := eachField(message, seriesField, func([]byte) error {
		return errors.New("it is of version 1.0, so its Content-Type must not name the proto of version 2.0")
	}); err != nil {
		return err
	}
	var symbols []string
	err := eachField(message, symbolField, func(content []byte) error {
		if symbols = append(symbols, string(content)); len(symbols) > maxSymbols {
			return errors.New("it has too many symbols: lower max_samples_per_send")
		}
		return nil
	})
	if err != nil {
		return err
	}
	var ts writev2.TimeSeries
	var s sent
	return eachField(message, seriesFieldV2, func(content []byte) error {
		ts = writev2.TimeSeries{LabelsRefs: ts.LabelsRefs[:0], Samples: ts.Samples[:0]}
		if err := ts.Unmarshal(content); err != nil {
			return err
		}
		s = sent{s.labels[:0], s.samples[:0], s.histograms[:0]}
		for i := range ts.Histograms {
			s.histograms = append(s.histograms, prompb.Sample{Timestamp: ts.Histograms[i].Timestamp, Value: ts.Histograms[i].Sum})
		}
		for refs := ts.LabelsRefs; len(refs) > 0; refs = refs[2:] {
			if len(refs) == 1 || int64(max(refs[0], refs[1])) >= int64(len(symbols)) {
				return errors.New("a label refers to a symbol that is not there")
			}
			s.labels = append(s.labels, prompb.Label{Name: symbols[refs[0]], Value: symbols[refs[1]]})
		}
		for _, sample := range ts.Samples {
			s.samples = append(s.samples, prompb.Sample{Timestamp: sample.Timestamp, Value: sample.Value})
		}
		visit(&s)
		return nil
	})
}
