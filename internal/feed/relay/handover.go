package relay

import (
	"slices"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// A metric may go from --series to a plain stream while a scrape is open. The scrape is then stored without the metric, and the
// stream has never seen that sample. So a start sends itself those samples once more, as their sender might have done.

// handedOver finds those samples among the parcels.
type handedOver struct {
	*Relay
	// allowed has what each machine's targets were last scraped for, and next how far each stream has come.
	allowed map[string][]*spool.Target
	next    map[name]int64
}

func (r *Relay) findHandedOver() *handedOver {
	h := &handedOver{r, map[string][]*spool.Target{}, map[name]int64{}}
	r.Spool.Each(func(machine string, source *spool.Source) {
		if target := source.Target(); target == nil {
			h.next[name{machine, source.Metric}] = source.Next
		} else if !target.Aside {
			h.allowed[machine] = append(h.allowed[machine], target)
		}
	})
	return h
}

// resendHandedOver takes those samples of some parcels, which have been gathered again.
func (r *Relay) resendHandedOver(parcels []gatheredNote) error {
	if len(parcels) == 0 || len(r.Rules) == len(r.sums) {
		return nil
	}
	h := r.findHandedOver()
	for _, n := range parcels {
		came, err := r.readParcel(n.number)
		if err == nil && came != nil {
			err = h.resend(came)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (h *handedOver) resend(came *gatheredNote) error {
	var again prompb.WriteRequest
	err := came.packet.each(func(s *sent) {
		samples := slices.DeleteFunc(slices.Clone(s.samples), func(given prompb.Sample) bool {
			return !h.has(came.key.address, s.labels, given.Timestamp)
		})
		if len(samples) > 0 {
			again.Timeseries = append(again.Timeseries, prompb.TimeSeries{Labels: slices.Clone(s.labels), Samples: samples})
		}
	})
	if err != nil || len(again.Timeseries) == 0 {
		return err
	}
	message, err := again.Marshal()
	if err != nil {
		return err
	}
	in := &request{Relay: h.Relay, now: h.Now().UnixMilli(), interval: came.interval, sender: came.key.address}
	in.packet.body = string(snappy.Encode(nil, message))
	err = in.read(message, decodeV1)
	if err == nil {
		_ = in.store() // if the spool is full, that time is a hole
	}
	return err
}

// has tells whether a sample is of a scrape after all that are done with, and belongs to a stream that has yet to reach it.
func (h *handedOver) has(sender string, labels labelSet, t int64) bool {
	rules := h.rulesByName[labels.get(nameLabel)]
	if slices.ContainsFunc(rules, func(rule *Rule) bool { return rule.Sum }) { // a new sum must not see only some of its parts
		return false
	}
	return slices.ContainsFunc(rules, func(rule *Rule) bool {
		machine, of := h.machineIn(labels), h.instances[h.exporterOf(sender, labels)]
		wasSelected := func(target *spool.Target) bool { return target.Allows()(rule.As) }
		return rule.matches(labels) && of != nil && t > of.closedTo && t >= h.next[name{machine, rule.As}] &&
			slices.ContainsFunc(h.allowed[machine], wasSelected)
	})
}
