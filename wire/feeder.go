package wire

// ImportFeeder is the [Machine.Feeder] of a machine that an import has created. An agent takes such a name over with no
// question, since no other machine feeds it.
const ImportFeeder = "import"
