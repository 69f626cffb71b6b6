# A 51st tag, and a type that a zone lacks

Both were found by reading, and are tested against stubs of EC2's actions. Neither has been played on EC2.

- **Tags.** EC2 allows an instance 50. The fleet's 5, the 25 names of one `CreateTags` and the template's 20 left none for the mark of a release, and that call's error was thrown away.
  A call now names 24, a figure that is derived from the limit. That takes 42 calls for 1,000 instances, against 40. Allowing the template only 19 would have broken templates that follow the manual.
  A refused mark is logged, and the next release tries again.
- **What that leaves.** If release 0.4.0 has begun to name a fleet of over 24, and the request is still open at the upgrade, naming it again in other groups can exceed the limit. Machines that got no name are replaced after 10 minutes.
- **Zones.** EC2 answers `InvalidFleetConfiguration` for a type that a zone doesn't have, and one such pool made the whole refusal "not a valid request". It now counts as sold out if the message names the Availability Zone. With any other message it stays invalid, so that the operator hears of a wrong template.
