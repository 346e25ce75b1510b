package render

import (
	"github.com/lacuna-archive/lacuna/internal/base/digits"
	"github.com/lacuna-archive/lacuna/wire"
)

// gapSpeller writes gaps. Most have the epoch of the one before. Its zero value is ready.
type gapSpeller struct {
	epoch int64
	// opening has the text up to the first number of a gap of that epoch, in so many bytes.
	opening [48]byte
	length  uint8
}

const (
	lastText, fromText, toText, endText = `,"last":`, `,"from":`, `,"to":`, "},"
	// The usual times have thirteen digits. They lie between the years 2001 and 2286.
	firstUsualTime, usualTimes = 1e12, 9e12
)

var lastLead, fromLead, toLead, endLead = leadOf(lastText), leadOf(fromText), leadOf(toText), leadOf(endText)

func (s *gapSpeller) appendHoles(b []byte, r *wire.Report) []byte {
	b = append(b, `,"gaps":[`...)
	for i := range r.Gaps {
		g := &r.Gaps[i]
		if g.Epoch != s.epoch || s.length == 0 {
			s.epoch, s.length = g.Epoch, uint8(copy(s.opening[:], append(appendInt(b[len(b):], `{"epoch":`, g.Epoch), `,"first":`...)))
		}
		if max(uint64(g.First), uint64(g.Last)) < middling && max(uint64(g.From-firstUsualTime), uint64(g.To-firstUsualTime)) < usualTimes {
			b = s.appendUsual(b, g)
			continue
		}
		b = appendInt(digits.AppendInt(append(b, s.opening[:s.length]...), g.First), lastText, g.Last)
		b = append(appendInt(appendInt(b, fromText, g.From), toText, g.To), endText...)
	}
	b = append(closeList(b), `,"tails":[`...)
	for _, t := range r.Tails {
		b = appendInt(b, `{"epoch":`, t.Epoch)
		b = appendInt(b, `,"seq":`, t.Seq)
		b = appendInt(b, fromText, t.From)
		if t.To != 0 {
			b = appendInt(b, toText, t.To)
		}
		b = append(b, endText...)
	}
	return closeList(b)
}

// appendUsual appends a gap of the speller's epoch, with middling numbers and usual times.
func (s *gapSpeller) appendUsual(b []byte, g *wire.Gap) []byte {
	start := len(b)
	b = digits.Reserve(b, len(textRoom{}))
	room := (*textRoom)(b[start:])
	*(*[len(s.opening)]byte)(room[:]) = s.opening
	first, second, length := halves(uint32(g.First))
	at := room.small(s.length, first)
	room.four(at, second)
	at = room.lead(at+length, &lastLead, len(lastText))
	first, second, length = halves(uint32(g.Last))
	at = room.small(at, first)
	room.four(at, second)
	at += length
	*(*lead)(room[at:]) = fromLead
	rest := (*[64]byte)(room[int(at)+len(fromText):])
	digits.PutThirteen((*[13]byte)(rest[:]), uint64(g.From))
	*(*lead)(rest[13:]) = toLead
	digits.PutThirteen((*[13]byte)(rest[13+len(toText):]), uint64(g.To))
	*(*lead)(rest[2*13+len(toText):]) = endLead
	return b[:start+int(at)+len(fromText)+2*13+len(toText)+len(endText)]
}
