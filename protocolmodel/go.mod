module github.com/lacuna-archive/lacuna/protocolmodel

go 1.26.0
