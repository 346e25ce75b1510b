version: "2"
run:
  build-tags: [known]
linters:
  default: standard
  enable:
    - bodyclose
    - depguard
    - errorlint
    - forbidigo
    - misspell
    - unconvert
  settings:
    depguard:
      # Imports point down the table of folders in docs/internals/architecture.md.
      rules:
        model:
          files: ["**/model/*.go", "!$test"]
          deny:
            - pkg: github.com/lacuna-archive/lacuna/internal
            - pkg: github.com/lacuna-archive/lacuna/client
            - pkg: github.com/lacuna-archive/lacuna/wire
        base:
          files: ["**/internal/base/**", "!$test"]
          deny:
            - pkg: github.com/lacuna-archive/lacuna/internal/node
            - pkg: github.com/lacuna-archive/lacuna/internal/api
            - pkg: github.com/lacuna-archive/lacuna/internal/ingest
            - pkg: github.com/lacuna-archive/lacuna/internal/query
            - pkg: github.com/lacuna-archive/lacuna/internal/view
            - pkg: github.com/lacuna-archive/lacuna/internal/replica
            - pkg: github.com/lacuna-archive/lacuna/internal/inventory
            - pkg: github.com/lacuna-archive/lacuna/internal/catalog
            - pkg: github.com/lacuna-archive/lacuna/internal/placement
            - pkg: github.com/lacuna-archive/lacuna/internal/store
            - pkg: github.com/lacuna-archive/lacuna/internal/peer
            - pkg: github.com/lacuna-archive/lacuna/wire
            - pkg: github.com/lacuna-archive/lacuna/client
            - pkg: github.com/lacuna-archive/lacuna/internal/cli
            - pkg: github.com/lacuna-archive/lacuna/internal/lab
            - pkg: github.com/lacuna-archive/lacuna/internal/feed
        wire:
          files: ["**/wire/*.go", "!$test"]
          deny:
            - pkg: github.com/lacuna-archive/lacuna/internal/node
            - pkg: github.com/lacuna-archive/lacuna/internal/api
            - pkg: github.com/lacuna-archive/lacuna/internal/ingest
            - pkg: github.com/lacuna-archive/lacuna/internal/query
            - pkg: github.com/lacuna-archive/lacuna/internal/view
            - pkg: github.com/lacuna-archive/lacuna/internal/replica
            - pkg: github.com/lacuna-archive/lacuna/internal/inventory
            - pkg: github.com/lacuna-archive/lacuna/internal/catalog
            - pkg: github.com/lacuna-archive/lacuna/internal/placement
            - pkg: github.com/lacuna-archive/lacuna/internal/store
            - pkg: github.com/lacuna-archive/lacuna/internal/peer
            - pkg: github.com/lacuna-archive/lacuna/client
            - pkg: github.com/lacuna-archive/lacuna/internal/cli
            - pkg: github.com/lacuna-archive/lacuna/internal/lab
            - pkg: github.com/lacuna-archive/lacuna/internal/feed
        server:
          files: ["**/internal/node/**", "**/internal/api/**", "**/internal/ingest/**", "**/internal/query/**", "**/internal/view/**", "**/internal/replica/**", "**/internal/inventory/**", "**/internal/catalog/**", "**/internal/placement/**", "**/internal/store/**", "**/internal/peer/**", "**/internal/memory/**", "!$test"]
          deny:
            - pkg: github.com/lacuna-archive/lacuna/client
            - pkg: github.com/lacuna-archive/lacuna/internal/cli
            - pkg: github.com/lacuna-archive/lacuna/internal/lab
            - pkg: github.com/lacuna-archive/lacuna/internal/feed
        below-node:
          files: ["**/internal/api/**", "**/internal/ingest/**", "**/internal/query/**", "**/internal/view/**", "**/internal/replica/**", "**/internal/inventory/**", "**/internal/catalog/**", "**/internal/placement/**", "**/internal/store/**", "**/internal/peer/**", "**/internal/memory/**", "!$test"]
          deny:
            - pkg: github.com/lacuna-archive/lacuna/internal/node
        below-api:
          files: ["**/internal/ingest/**", "**/internal/query/**", "**/internal/view/**", "**/internal/replica/**", "**/internal/inventory/**", "**/internal/catalog/**", "**/internal/placement/**", "**/internal/store/**", "**/internal/peer/**", "**/internal/memory/**", "!$test"]
          deny:
            - pkg: github.com/lacuna-archive/lacuna/internal/api
        below-ingest:
          files: ["**/internal/query/**", "**/internal/view/**", "**/internal/replica/**", "**/internal/inventory/**", "**/internal/catalog/**", "**/internal/placement/**", "**/internal/store/**", "**/internal/peer/**", "**/internal/memory/**", "!$test"]
          deny:
            - pkg: github.com/lacuna-archive/lacuna/internal/ingest
        below-query:
          files: ["**/internal/ingest/**", "**/internal/view/**", "**/internal/replica/**", "**/internal/inventory/**", "**/internal/catalog/**", "**/internal/placement/**", "**/internal/store/**", "**/internal/peer/**", "**/internal/memory/**", "!$test"]
          deny:
            - pkg: github.com/lacuna-archive/lacuna/internal/query
        through-view:
          files: ["**/internal/query/**", "!$test"]
          deny:
            - pkg: github.com/lacuna-archive/lacuna/internal/store$
              desc: questions read facts through internal/view
            - pkg: github.com/lacuna-archive/lacuna/internal/replica
        below-view:
          files: ["**/internal/replica/**", "**/internal/inventory/**", "**/internal/catalog/**", "**/internal/placement/**", "**/internal/store/**", "**/internal/peer/**", "**/internal/memory/**", "!$test"]
          deny:
            - pkg: github.com/lacuna-archive/lacuna/internal/view
        below-replica:
          files: ["**/internal/view/**", "**/internal/inventory/**", "**/internal/catalog/**", "**/internal/placement/**", "**/internal/store/**", "**/internal/peer/**", "**/internal/memory/**", "!$test"]
          deny:
            - pkg: github.com/lacuna-archive/lacuna/internal/replica
        below-inventory:
          files: ["**/internal/replica/**", "**/internal/store/**", "**/internal/peer/**", "**/internal/memory/**", "!$test"]
          deny:
            - pkg: github.com/lacuna-archive/lacuna/internal/inventory
            - pkg: github.com/lacuna-archive/lacuna/internal/catalog
            - pkg: github.com/lacuna-archive/lacuna/internal/placement
        clients:
          files: ["**/internal/feed/**", "**/client/*.go", "!**/feedtest/**", "!$test"]
          deny:
            - pkg: github.com/lacuna-archive/lacuna/internal/node
            - pkg: github.com/lacuna-archive/lacuna/internal/api
            - pkg: github.com/lacuna-archive/lacuna/internal/ingest
            - pkg: github.com/lacuna-archive/lacuna/internal/query
            - pkg: github.com/lacuna-archive/lacuna/internal/view
            - pkg: github.com/lacuna-archive/lacuna/internal/replica
            - pkg: github.com/lacuna-archive/lacuna/internal/inventory
            - pkg: github.com/lacuna-archive/lacuna/internal/catalog
            - pkg: github.com/lacuna-archive/lacuna/internal/placement
            - pkg: github.com/lacuna-archive/lacuna/internal/store
            - pkg: github.com/lacuna-archive/lacuna/internal/peer
            - pkg: github.com/lacuna-archive/lacuna/internal/cli
            - pkg: github.com/lacuna-archive/lacuna/internal/lab
        lab:
          files: ["**/internal/lab/**", "!$test"]
          deny:
            - pkg: github.com/lacuna-archive/lacuna/internal/cli
    forbidigo:
      # Questions neither open the store nor apply a correction themselves.
      analyze-types: true
      forbid:
        - pattern: ^view\.Shard\.Read$
          msg: open a view.Reader
        - pattern: ^(model\.(Amendments|DoubtBefore|PauseDoubter)|catalog\.(Source|Stream)\.(Amendments|Amended|Admitted|Waits|Vouched|GivenUp|Lost))$
          msg: only internal/view applies corrections
  exclusions:
    rules:
      - linters: [forbidigo]
        path-except: internal/query/
      - linters: [forbidigo]
        path: _test\.go
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
