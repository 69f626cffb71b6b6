// Package fleet moves each machine through its life, and counts the machines for the planner.
//
// Its invariant is that a machine is released only once a saved version has it Draining or Evicted, and that a machine which was
// rented stays in the version until the cloud has stopped billing it. So the next leader knows of every release that is due, and
// the money isn't spent twice.
//
// A machine goes through the stages of package store:
//
//   - It is Requested from its order until the cloud gives an outcome (orders.go).
//   - It is Booting until a dispatcher reports it, and then Serving. A notice from the cloud makes it Warned (stages.go).
//   - It is Draining once it is dead, replaced or not needed, or Evicted by a budget cut. It is released when no dispatcher
//     sends it batches any more, or a timeout has passed (draining.go).
//
// troubles.go decides which serving machines to replace, and retrial.go when to try a slow type again. survey.go sums all this
// up as a pool.Situation. Which types to rent, and how many, is for package pool to say.
//
// A pool may have 60,000 machines, and a round runs four times a second. So routine work visits only the machines that aren't
// simply serving.
package fleet
