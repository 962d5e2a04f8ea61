"""The position from which the simulated servers list their changes."""

from typing import NamedTuple


class Cursor(NamedTuple):
    generation: int
    # The last cut of each storage server that this one omits, by name. 0 if it has had none.
    omitted_generations: dict[str, int]

    def get_generation(self, server_name: str) -> int:
        return self.omitted_generations.get(server_name, self.generation)


def encode_cursor(cursor: Cursor) -> bytes:
    fields = [f"{name}={generation}" for name, generation in cursor.omitted_generations.items()]
    return " ".join([str(cursor.generation), *fields]).encode()


def decode_cursor(data: bytes) -> Cursor:
    generation, *fields = data.decode().split()
    pairs = (field.split("=") for field in fields)
    return Cursor(int(generation), {name: int(value) for name, value in pairs})
