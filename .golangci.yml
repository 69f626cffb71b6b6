version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, intrange, nolintlint, unconvert, usestdlibvars, wastedassign]
  exclusions:
    presets: [std-error-handling]
  settings:
    depguard:
      rules:
        serving:
          files: ["${config-path}/internal/**", "${config-path}/client/**", "!${config-path}/internal/lab/**", "!$test"]
          deny:
            - pkg: larkspur/internal/lab
              desc: the serving system must not depend on what simulates or tests it
        policies:
          files: ["${config-path}/internal/match/**", "!$test"]
          deny:
            - {pkg: net, desc: a policy does no I/O}
            - {pkg: os, desc: a policy does no I/O}
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
