# A leader took itself for a copy, and let no other founder join

**Found by** one failure of `SecurityIT` on a loaded machine, before 0.5.0 was released. `bootstrap` said for 30 s that the founding had begun.

**How it showed.** With three real founders and TLS on one core, 4 of 6 foundings stalled, and none of 13 on 0.4.1. In the logs of one, the leader joined at cut 2 and nobody after it.

**Cause.** The founders were given as `localhost`, and registered as `127.0.0.1`. So no node recognised an address in the map, and each counted as displaced until it was registered.
`Addresses` works that out only when the map's nodes change. Since the stamps, `isRegistered()` turns true after the folder's check, which changes no map.
A leader that registered before the others' requests came thus stayed displaced, and a displaced node drops every `Join`. Only a later change to the nodes would free it. Load merely made the requests late.

**Fix.** `Addresses` goes by the registration itself, as in 0.4.1. Then 13 of 13 real foundings ended.

**Wrong guesses.** The fence's held messages and the roll call. A sweep of about 4,000 simulated foundings could not show the bug, since the simulation spells each address one way.
The first test passed without the fix, under the tiny settings.

**What else the sweep showed.** It had staggered starts, slow syncs, pauses, and late and lost messages.

- One founding took over 60 s, with one election after another. It had syncs and delays of up to 0.3 s, stalls of up to 2 s, and lost messages.
  Of 400 more under those conditions one did so too, and the median was 20.5 s. On 0.4.1 none did, and the median was 16.8 s. See [elections that outran a voter](elections-outrun-a-slow-voter.md).
- In two, a node stopped for "different forks". The one that was traced did so just after a pause. By reading, the simulator is at fault:
  a task handed to a loop after a slow sync is a timed event, and `SimProcess.resume` shuffles those, so cuts reach the view out of order. A real loop keeps the order. That is [mended](pause-shuffles-a-simulated-loop.md).

**Test.** `FoundingTest.foundersThatAreGivenOtherNamesForTheirAddressesJoinAfterTheirLeader`.
