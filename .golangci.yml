version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, intrange, nolintlint, unconvert, usestdlibvars, wastedassign]
  exclusions:
    presets: [std-error-handling]
  settings:
    depguard:
      rules: # the layers of docs/architecture.md
        product:
          files: ["${config-path}/internal/**", "${config-path}/client/**", "!$test"]
          deny: [{pkg: larkspur/lab, desc: the product must not depend on what simulates or tests it}]
        serve:
          files: ["${config-path}/internal/serve/**", "${config-path}/client/**", "!$test"]
          deny: [{pkg: larkspur/internal/control, desc: controllers are never on a query's path}]
        base:
          files: ["${config-path}/internal/base/**", "!$test"]
          list-mode: lax
          deny: [{pkg: larkspur/, desc: the base packages use only each other}]
          allow: [larkspur/internal/base]
        roles:
          files:
            - "${config-path}/internal/serve/{dispatch,ingress,worker,route,registrar,uplink}/**"
            - "${config-path}/internal/control/{controller,store,edits,presence,fleet,rebuild,realmodel,observe,reserve,provider,consensus}/**"
            - "!${config-path}/internal/serve/worker/oipbackend/**"
            - "!$test"
          deny:
            - {pkg: larkspur/client, desc: a role knows nothing of the edges}
            - {pkg: larkspur/internal/serve/gateway, desc: a role knows nothing of the edges}
            - {pkg: larkspur/internal/serve/worker/oipbackend, desc: a role knows nothing of the edges}
            - {pkg: larkspur/internal/control/admin, desc: a role knows nothing of the edges}
            - {pkg: larkspur/internal/control/dashboard, desc: a role knows nothing of the edges}
            - {pkg: larkspur/internal/control/metrics, desc: a role knows nothing of the edges}
            - {pkg: larkspur/internal/control/profile, desc: a role knows nothing of the edges}
        cell:
          files: ["${config-path}/internal/serve/dispatch/**", "!$test"]
          deny: [{pkg: larkspur/internal/serve/registrar, desc: only the ingress stage wins IDs}]
        ingress:
          files: ["${config-path}/internal/serve/ingress/**", "!$test"]
          list-mode: lax
          deny: [{pkg: larkspur/internal/serve/, desc: the ingress stage reaches cells and protocols only through its interfaces}]
          allow: [larkspur/internal/serve/registrar, larkspur/internal/serve/predlog$]
        decisions:
          files: ["${config-path}/internal/{control/plan,control/place,serve/policy,serve/match}/**", "${config-path}/lab/policies/**", "!$test"]
          list-mode: lax
          deny: [{pkg: larkspur/, desc: decisions use only each other and the shared terms}]
          allow: [larkspur/internal/control/plan, larkspur/internal/control/place, larkspur/internal/serve/policy, larkspur/internal/serve/match, larkspur/lab/policies,
                  larkspur/internal/base/catalog, larkspur/internal/base/chart, larkspur/internal/base/wire,
                  larkspur/internal/base/node$, larkspur/internal/base/node/prefetch]
        policies:
          files: ["${config-path}/internal/serve/match/**", "${config-path}/lab/policies/**", "!$test"]
          deny:
            - {pkg: net, desc: a policy does no I/O}
            - {pkg: os, desc: a policy does no I/O}
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
