package wire

import "time"

// A crowd of producers may wait many seconds for their TLS handshakes. So that they can tell that from
// a frozen node without dialling again, a producer names ProducerProtocol in its ClientHello, beside
// http/1.1. A node never selects it, but until its ServerHello it sends StillQueued: after two seconds,
// and then at StillQueuedEvery.
const (
	ProducerProtocol = "lacuna-producer"
	StillQueuedEvery = 4 * time.Second
	// StillQueued is a TLS record: the warning alert user_canceled, which crypto/tls skips 16 times.
	StillQueued = "\x15\x03\x03\x00\x02\x01\x5a"
)
