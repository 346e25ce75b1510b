package protocol

import (
	"encoding/binary"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
)

type kind uint8

const (
	kindStatus   kind = iota // sent regularly; the header is all that it says
	kindProbe                // which ticket have you recorded for me?
	kindProbed               // the answer, which is in the header
	kindFence                // record my ticket, and give me a copy if you may
	kindFenced               // recorded
	kindBarrier              // what have you settled that I may lack?
	kindListing              // the answer to a barrier or, as a copy, to a fence
	kindOffer                // these facts of a batch are pending here
	kindRefuse               // I hold rivals of these
	kindHave                 // these are settled and durable here
	kindWant                 // send me the batch's bytes
	kindGone                 // too late: take these from my store
	kindTakeOver             // I hold your seat now; hand over your disk
	kindVotes                // the answer, as log records
	kinds
)

type flags uint16

const (
	flagSuspects     flags = 1 << iota // the sender consents to fencing the third seat out
	flagAlone                          // the sender excludes the third seat, and so holds all that was confirmed
	flagAsk                            // have: say whether you have them too
	flagForce                          // fence: the operator wants a copy even from a replica that is rebuilding
	flagBulk                           // the batch is backlog
	flagStalled                        // the sender's disk is full, fails or hangs
	flagCopied                         // the third seat is fenced out; the sender has since copied from the receiver
	flagAwaits                         // the sender is a new holder, and waits for the former one
	flagCurrent                        // votes: the sender served until it lost its seat, and has told no other life so
	flagLeaving                        // the sender is about to stop
	flagSeesLeaving                    // the sender knows that the receiver is
	flagResigned                       // the sender gives its word about the third seat's exclusion to no later start
	flagSeesResigned                   // the sender knows that the receiver does not
	flagsEnd
)

// Message goes from one replica of a shard to another. It may be lost, repeated or overtaken.
type Message struct {
	kind     kind
	flags    flags
	mode     mode
	seat     int           // the sender's
	ticket   ticket        // the sender's, and durable there
	life     uint64        // the sender's
	serial   uint64        // orders the messages of one life
	target   uint64        // the generation of the seat that the message is for
	known    ticket        // the receiver's, as the sender has recorded it
	third    ticket        // the third seat's, likewise
	left     uint64        // how often the sender has left facts for the receiver to pull from its store
	revision uint64        // of the sender's inventory
	lost     loss          // by the sender
	since    [Seats]ticket // as in the sender's state

	holding
	listing []holding
	payload []byte
}

// holding names some facts of a batch.
type holding struct {
	id    id
	facts mask
}

// Heavy tells whether the message carries facts, and so takes more than a moment to handle.
func (m *Message) Heavy() bool { return len(m.payload) > 0 }

// Bulk tells whether the message belongs to backlog, which may wait behind other messages.
func (m *Message) Bulk() bool { return m.flags&flagBulk != 0 }

// SenderLife returns the life in which the message was sent.
func (m *Message) SenderLife() uint64 { return m.life }

// Append encodes the message.
func (m *Message) Append(dst []byte) []byte {
	dst = appendNumbers(dst, uint64(m.kind), uint64(m.flags), uint64(m.mode), uint64(m.seat))
	dst = appendTickets(appendTickets(dst, m.ticket, m.known, m.third), m.since[:]...)
	dst = appendNumbers(appendID(dst, id{m.life, m.serial}), m.target, m.left, m.revision, uint64(m.lost))
	dst = appendMask(appendID(dst, m.id), m.facts)
	dst = binary.AppendUvarint(dst, uint64(len(m.listing)))
	for _, h := range m.listing {
		dst = appendMask(appendID(dst, h.id), h.facts)
	}
	return codec.AppendSized(dst, m.payload)
}

// ReadMessage decodes what Append wrote. The message refers to r's bytes. The caller checks r.Err.
func ReadMessage(r *codec.Reader) *Message {
	m := &Message{kind: kind(r.Int(int(kinds) - 1)), flags: flags(r.Int(int(flagsEnd) - 1))}
	m.mode, m.seat = mode(r.Int(int(serving))), r.Int(Seats-1)
	m.ticket, m.known, m.third = readTicket(r), readTicket(r), readTicket(r)
	m.since = readTickets(r)
	m.life, m.serial, m.target, m.left, m.revision = r.Uint64(), r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint()
	m.lost = loss(r.Uvarint())
	m.holding = holding{readID(r), readMask(r)}
	for n := r.Int(len(r.B)); n > 0 && r.Err() == nil; n-- {
		m.listing = append(m.listing, holding{readID(r), readMask(r)})
	}
	m.payload = r.Sized()
	return m
}
