# A program under `finchway run` showed the machine's name to an exit

**Found by** an independent model's test of the clients, as a lead.

**Symptom.** If `/etc/hosts` lacks the host name, its lookup gave a placeholder. A program that then connected to its own host sent that name to an exit.

**Cause.** Such systems resolve the name through `nss-myhostname`, which the run's `nsswitch.conf` leaves out.

**Fix.** The run's resolver answers with the loopback for the host name, its first label, and that label under `.local` or `.localdomain`.

**Test.** `own_host_name_leads_to_the_loopback_and_not_to_an_exit`.

Cost: a program cannot reach the machine's public services by its host name, as it already could not if `/etc/hosts` has that.
