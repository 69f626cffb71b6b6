# Random faults on traffic that is unlike the main job's

The first schedules all had one class, due in 60 ms, one model version, no tenants and at most four dispatchers. Most bugs hid where a constant assumed those.
`lab/sim/varied_test.go` draws deadlines of up to 10 s, two classes, queries of 10,000 products, tenants with floods, rollouts and rollbacks, ten dispatchers and pairs of cut links.

The first 150 seeds of each kind broke none of promises 1, 3 and 4. One storm never recovered: with tenants, a change from a long deadline to a short one left three quarters refused for good.
With one fault at a time, 30 of 150 broke promise 2, nearly all with tenants or in a rollout.

The simulator runs no stock protocol, and a scenario can't suspend a clock or restore a backup. The dispatcher's and the controller's own random tests play those two.
