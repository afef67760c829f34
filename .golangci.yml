version: "2"
run:
  tests: true
linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable: [depguard]
  settings:
    depguard:
      # Imports point only downward:
      # txn, topology, state, codec < format < protocol < server < tools < testkit < cmd.
      # Go itself forbids importing cmd. A test may import any layer.
      rules:
        model:
          files: ["**/internal/txn/**", "**/internal/topology/**", "**/internal/state/**", "**/internal/codec/**", "!$test"]
          deny:
            - {pkg: github.com/forestamp/forestamp/internal/format, desc: it is a higher layer}
            - {pkg: github.com/forestamp/forestamp/internal/protocol, desc: it is a higher layer}
            - {pkg: github.com/forestamp/forestamp/internal/server, desc: it is a higher layer}
            - {pkg: github.com/forestamp/forestamp/internal/tools, desc: it is a higher layer}
            - {pkg: github.com/forestamp/forestamp/internal/testkit, desc: it is a higher layer}
            - {pkg: github.com/forestamp/forestamp/client, desc: it is a higher layer}
        format:
          files: ["**/internal/format/**", "!$test"]
          deny:
            - {pkg: github.com/forestamp/forestamp/internal/protocol, desc: it is a higher layer}
            - {pkg: github.com/forestamp/forestamp/internal/server, desc: it is a higher layer}
            - {pkg: github.com/forestamp/forestamp/internal/tools, desc: it is a higher layer}
            - {pkg: github.com/forestamp/forestamp/internal/testkit, desc: it is a higher layer}
            - {pkg: github.com/forestamp/forestamp/client, desc: it is a higher layer}
        protocol:
          files: ["**/internal/protocol/**", "!$test"]
          deny:
            - {pkg: github.com/forestamp/forestamp/internal/server, desc: it is a higher layer}
            - {pkg: github.com/forestamp/forestamp/internal/tools, desc: it is a higher layer}
            - {pkg: github.com/forestamp/forestamp/internal/testkit, desc: it is a higher layer}
            - {pkg: github.com/forestamp/forestamp/client, desc: it is a higher layer}
        client:
          files: ["${base-path}/client/**", "!$test"]
          deny:
            - {pkg: github.com/forestamp/forestamp/internal/protocol, desc: an application would link the server}
            - {pkg: github.com/forestamp/forestamp/internal/server, desc: an application would link the server}
            - {pkg: github.com/forestamp/forestamp/internal/tools, desc: it is a higher layer}
            - {pkg: github.com/forestamp/forestamp/internal/testkit, desc: it is a higher layer}
        server:
          files: ["**/internal/server/**", "!$test"]
          deny:
            - {pkg: github.com/forestamp/forestamp/internal/tools, desc: it is a higher layer}
            - {pkg: github.com/forestamp/forestamp/internal/testkit, desc: it is a higher layer}
            - {pkg: github.com/forestamp/forestamp/client, desc: it is a higher layer}
        tools:
          files: ["**/internal/tools/**", "**/cmd/forestamp/**", "!$test"]
          deny:
            - {pkg: github.com/forestamp/forestamp/internal/testkit, desc: the released binary would link test code}
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
