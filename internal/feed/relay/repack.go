package relay

import (
	"slices"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
)

// One scrape that waits would keep every request that has a sample of it. So once the parcels take much room, those that
// are mostly done with are written again, with only the samples that still wait.

// repackAtOnce is how many bytes of parcels one transaction replaces, and repackInTick how many one tick does.
const repackAtOnce, repackInTick = 2 << 20, 32 << 20

// repacked is a parcel, its open gatherings, and what is left of it.
type repacked struct {
	*parcel
	open map[moment]bool
	note *gatheredNote
}

// moment names a gathering.
type moment struct {
	instanceKey
	time int64
}

func (r *Relay) repack() error {
	req, size := &request{Relay: r}, int64(0)
	all := r.sparseParcels()
	for i, p := range all {
		if err := r.sift(p); err != nil {
			return err
		}
		if p.note != nil {
			req.repacked, size = append(req.repacked, *p), size+p.size
		}
		if size >= repackAtOnce || i == len(all)-1 {
			if err := req.store(); err != nil {
				return err
			}
			req, size = &request{Relay: r}, 0
		}
	}
	return nil
}

// sparseParcels returns some of which at most half is needed, and not just for the moment.
func (r *Relay) sparseParcels() (all []*repacked) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.parcelBytes <= r.leastRoom/4 {
		return nil
	}
	found, size, before := map[*parcel]*repacked{}, int64(0), r.Now().UnixMilli()-2*r.settling()
	for _, of := range r.instances {
		for _, g := range of.open {
			for _, p := range g.parcels {
				if found[p.parcel] == nil && size < repackInTick && 2*p.needed <= p.samples && (p.came < before || len(r.horizons) > 0) {
					found[p.parcel] = &repacked{parcel: p.parcel, open: map[moment]bool{}}
					all, size = append(all, found[p.parcel]), size+p.size
				}
				if one := found[p.parcel]; one != nil {
					one.open[moment{of.instanceKey, g.time}] = true
				}
			}
		}
	}
	return all
}

// sift works out what is left of a parcel, in version 1.0.
func (r *Relay) sift(p *repacked) error {
	came, err := r.readParcel(p.number)
	if came == nil {
		return err
	}
	var kept prompb.WriteRequest
	then := &request{now: came.time}
	err = came.packet.each(func(s *sent) {
		k := r.exporterOf(came.key.address, s.labels)
		isDone := func(given prompb.Sample) bool {
			if !then.isPlausible(given.Timestamp) {
				given.Timestamp = came.time
			}
			return !p.open[moment{k, given.Timestamp}]
		}
		for some := range slices.Chunk(slices.DeleteFunc(s.samples, isDone), usualRequest) {
			kept.Timeseries = append(kept.Timeseries, prompb.TimeSeries{Labels: slices.Clone(s.labels), Samples: slices.Clone(some)})
		}
		for some := range slices.Chunk(slices.DeleteFunc(s.histograms, isDone), usualRequest) {
			series := prompb.TimeSeries{Labels: slices.Clone(s.labels)}
			for _, h := range some {
				series.Histograms = append(series.Histograms, prompb.Histogram{Timestamp: h.Timestamp, Sum: h.Value})
			}
			kept.Timeseries = append(kept.Timeseries, series)
		}
	})
	if err != nil {
		return err
	}
	message, err := kept.Marshal()
	came.packet, p.note = packet{body: string(snappy.Encode(nil, message))}, came
	return err
}

// saveRepacked replaces those parcels that are still needed.
func (r *request) saveRepacked() {
	r.repacked = slices.DeleteFunc(r.repacked, func(p repacked) bool { return p.needed == 0 })
	for _, p := range r.repacked {
		r.saveGathered(parcelNote, parcelID(p.number), *p.note)
	}
}

func (r *request) keepRepacked() {
	for _, p := range r.repacked {
		size := int64(len(p.note.packet.body))
		r.parcelBytes, p.size, p.samples = r.parcelBytes+size-p.size, size, p.needed
	}
}
