# Which catalog is the current one

## The problem

Controllers can hold a catalog that looks whole to them and is not the cluster's. One may start on a folder from when it was the only controller. A majority may be behind a cut while an operator goes on without it.
In both cases the writes that they acknowledge are dropped later, and nothing on their disks tells them so. Independent tests showed both.

## Options

| Option | Verdict |
|---|---|
| Rely on the other controllers alone | It was all that we had. They are exactly the ones that are not heard |
| Ask the machines | One machine's word could then close the catalog, and machines are trusted less than controllers |
| Hold a lease at the origin | It would end both cases for good, but a site that is cut off from the origin must go on starting what it holds |
| Let the side with the majority win when the cut heals | The other side has acknowledged writes too, so it only moves the loss |
| **Leave the list of controllers and the generation at the origin, and look when in doubt** | Chosen |

A lone controller looks for up to 2 s before it opens, and goes on looking until the origin has answered. Any controller looks once a second while another is absent. A cluster whose controllers are all present looks only at its start.
A later generation at the origin only stops the members. The usual rule then keeps the catalog closed until that generation is heard or an operator accepts the loss, so no new state or command was needed.

The controller that is asked to go on without a silent majority now also checks that it is not the one that is cut off. A machine must be calling it, or the origin must answer, or the client must have had its connections to the others refused.

## What cannot be fixed

Controllers that hear neither the others nor the origin cannot tell this from an ordinary cut, in which they have to go on. Their writes are still dropped, and stay in the copy that is set aside in their folders.
