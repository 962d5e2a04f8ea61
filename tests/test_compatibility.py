"""The commands, options and configuration keys of release 0.1 still exist.

Running this file prints the interface of the installed release, as the fixture has it.
"""

import json
from pathlib import Path

import msgspec
import typer.main

from fidsync.cli.main import COMMANDS, create_app
from fidsync.config import Config


def describe_interface():
    interface = {}
    for words in (name.split() for summaries in COMMANDS.values() for name in summaries):
        command = typer.main.get_command(create_app(words))
        for word in words:
            command = command.commands[word]
        names = [name for item in command.params for name in item.opts + item.secondary_opts]
        interface[" ".join(["fidsync", *words])] = [name for name in names if name.startswith("-")]
    for name, section in msgspec.json.schema(Config)["$defs"].items():
        interface[name] = section["properties"]
    return {key: " ".join(names) for key, names in interface.items()}


def test_interface_of_release_1_is_kept():
    expected = json.loads((Path(__file__).parent / "fixtures" / "interface-v1.json").read_text())
    actual = describe_interface()
    missing = {
        key: set(names.split()) - set(actual[key].split()) for key, names in expected.items()
    }
    assert not {key: names for key, names in missing.items() if names}


if __name__ == "__main__":
    print(json.dumps(describe_interface(), indent=2))
