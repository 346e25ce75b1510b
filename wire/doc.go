// Package wire has the requests, answers, errors and units of Lacuna's HTTP API, and their JSON and
// binary encodings. Nodes and clients both use it. Programs that call an archive import package
// client, which has the same types under the same names.
package wire

// MediaType names the binary encoding in Content-Type and Accept.
const MediaType = "application/x-lacuna"

// AcceptLatest, in Accept, asks for all that the binary encoding can say. [MediaType] alone asks for its
// first version, in which an answer about a level has no then, coverage or hold_unknown.
const AcceptLatest = MediaType + "; version=2"

// WholeListings, after [AcceptLatest], says that the client knows [Stream.FormerHold], [Stream.NoHold] and [Machine.Unaware].
const WholeListings = "; listing=2"

// SinceListings, after [WholeListings], says that the client also knows [Stream.Since].
const SinceListings = "; since=1"

// ToldListings, after [WholeListings], says that the client also knows all that listings have gained with [Machine.Corrections],
// and [AnswerNotes].
const ToldListings = "; corrections=1"
