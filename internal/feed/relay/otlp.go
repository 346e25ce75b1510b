package relay

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lacuna-archive/lacuna/internal/feed/otlp"
)

const (
	// OTLPPath is where OpenTelemetry's metrics are posted.
	OTLPPath = "/v1/metrics"
	// maxOTLP limits such a request, packed and unpacked. It takes many times its size to decode.
	maxOTLP = 8 << 20
	// oneCollection is the most milliseconds that lie between the points of one scrape, unless that is over a quarter of the interval.
	oneCollection = 1000

	otlpProtobuf, otlpJSON = "application/x-protobuf", "application/json"
)

var otlpDecoders = map[string]pmetric.Unmarshaler{otlpProtobuf: &pmetric.ProtoUnmarshaler{}, otlpJSON: &pmetric.JSONUnmarshaler{}}

// export takes OTLP as if its series had come by remote write.
func (r *Relay) export(w http.ResponseWriter, req *http.Request) (status int, err error) {
	kind, _, _ := mime.ParseMediaType(req.Header.Get("Content-Type"))
	var unstorable int
	in, status, err := r.receive(req, func(in *request) ([]byte, int, error) {
		metrics, status, err := readOTLP(w, req, otlpDecoders[kind])
		if err != nil {
			return nil, status, err
		}
		translated, err := otlp.Translate(metrics, min(oneCollection, in.interval/4), maxBody)
		if err != nil {
			return nil, http.StatusRequestEntityTooLarge, err
		}
		body, err := translated.Marshal()
		unstorable, in.packet = translated.Unstorable, packet{body: string(snappy.Encode(nil, body))}
		// A collector may forward for others, so only one resource's series are known to have one sender.
		in.connection, in.carrier, in.mixesSenders = 0, lastConnection.Add(1), !translated.OneResourceEach
		return body, http.StatusInternalServerError, err
	})
	if err != nil {
		return status, err
	}
	var reasons []error
	if unstorable > 0 {
		reasons = append(reasons, errors.New("deltas, exponential or malformed histograms, and points that share a series and a time are not stored: "+
			"send cumulative sums and explicit buckets"))
	}
	w.Header().Set("Content-Type", kind)
	_, _ = w.Write(otlpReply(kind, unstorable+in.unwritten, errors.Join(append(reasons, in.failure())...))) // the sender tries again if this is lost
	return 0, nil
}

func readOTLP(w http.ResponseWriter, req *http.Request, decoder pmetric.Unmarshaler) (metrics pmetric.Metrics, status int, err error) {
	encoding := req.Header.Get("Content-Encoding")
	if decoder == nil || encoding != "" && encoding != "gzip" {
		return metrics, http.StatusUnsupportedMediaType, fmt.Errorf("send OTLP as %s or %s, plain or with gzip", otlpProtobuf, otlpJSON)
	}
	tooLarge := fmt.Errorf("the request is over %d MiB: lower the collector's batch size", maxOTLP>>20)
	body, status, err := readBody(w, req, maxOTLP, tooLarge)
	if err != nil {
		return metrics, status, err
	}
	if encoding == "gzip" {
		body, err = gunzip(body, maxOTLP+1)
	}
	if len(body) > maxOTLP {
		return metrics, http.StatusRequestEntityTooLarge, tooLarge
	}
	if err == nil {
		metrics, err = decoder.UnmarshalMetrics(body)
	}
	if err != nil {
		return metrics, http.StatusBadRequest, fmt.Errorf("the body is not a request of OTLP's metrics: %.300s", err.Error())
	}
	return metrics, 0, nil
}

func gunzip(packed []byte, most int64) ([]byte, error) {
	unpacked, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(unpacked, most))
}

// otlpReply returns an ExportMetricsServiceResponse. The collector's own type for that would bring all of gRPC with it.
func otlpReply(kind string, rejected int, reason error) []byte {
	if kind == otlpJSON {
		reply := map[string]any{}
		if reason != nil {
			reply["partialSuccess"] = map[string]any{"rejectedDataPoints": rejected, "errorMessage": reason.Error()}
		}
		text, _ := json.Marshal(reply) // it has only numbers and strings
		return text
	}
	if reason == nil {
		return nil
	}
	partial := protowire.AppendVarint(protowire.AppendTag(nil, 1, protowire.VarintType), uint64(rejected))
	partial = protowire.AppendString(protowire.AppendTag(partial, 2, protowire.BytesType), reason.Error())
	return protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), partial)
}
