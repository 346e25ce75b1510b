package origin

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/lacuna-archive/lacuna/model"
)

func TestANativeHistogramIsUnknownUntilItsStaleMarker(t *testing.T) {
	for _, sum := range []float64{3, math.Float64frombits(value.StaleNaN)} {
		chunk := chunkenc.NewHistogramChunk()
		appender, err := chunk.Appender()
		if err != nil {
			t.Fatal(err)
		}
		if _, _, _, err := appender.AppendHistogram(nil, 0, 1000, &histogram.Histogram{Sum: sum}, true); err != nil {
			t.Fatal(err)
		}
		var s Series
		err = s.unpack([]prompb.Chunk{{Type: prompb.Chunk_HISTOGRAM, Data: chunk.Bytes()}}, model.Span{To: 2000})
		if err != nil || len(s.Samples) != 1 || !math.IsNaN(s.Samples[0].Value) || s.Samples[0].IsMarker() != math.IsNaN(sum) {
			t.Errorf("a sum of %v gives %v, %v", sum, s.Samples, err)
		}
	}
}
