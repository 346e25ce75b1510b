package wire

// A producer that returns from an outage may be one of a crowd, whose live readings should all be saved before any backlog.
const (
	// BacklogHeader, with any value, asks in a live write when to send a backlog.
	BacklogHeader = "Lacuna-Backlog"
	// BacklogAfterHeader replies with the whole milliseconds to wait. It is left out if there is no need to.
	BacklogAfterHeader = "Lacuna-Backlog-After"
)

// FewReadings cost less than the request that brings them. So many old ones may follow a live one in a live write.
const FewReadings = 256
