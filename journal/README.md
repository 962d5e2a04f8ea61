# Journal

Figures and module names in an entry are those of its time; [`docs/`](../docs) describes the present.

| Index | Entries |
|---|---|
| [Decisions](decisions/README.md) | One design decision each: the problem, the options with their numbers, and what failed |
| [Measurements and checks](measurements/README.md) | Runs at scale, and independent checks |
| [Bugs](bugs/README.md) | One bug each, with its cause and its fix |
