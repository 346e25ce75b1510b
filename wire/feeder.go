package wire

// ImportFeeder is the [Machine.Feeder] of a machine that an import has created. An agent takes such a name over with no
// question, since no other machine feeds it.
const ImportFeeder = "import"

// HistoryOf is the label of a machine NAME@…, under which a copy has put some of the past of the machine that it names.
const HistoryOf = "history_of"
