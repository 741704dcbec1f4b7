# After a takeover, the third key share was encrypted to a node that was long dead

**Found by.** A tester (a model), on a running cluster with two storage peers in each domain.

**Symptom.** One western peer was destroyed, and later the other failed together with the coordinator. A save's envelope went to the first, so the save was lost
with its author's domain although the second returned.

**Cause.** The envelope went to the node with the shortest absence. A new coordinator has seen neither, so the name decided.

**Fix.** `domains_available` names one owner of a share key that can hold in each domain, and that one wins the tie. An envelope for each of the domain's nodes
would be safer, but an envelope's position gives its share, so two more domains' envelopes would have to lie between them.

**Cost.** One more record when that owner fails and its domain remains. If both nodes fail together, either may be chosen.

**Test.** `test_new_coordinator_chooses_the_key_of_the_node_that_failed_last`.
