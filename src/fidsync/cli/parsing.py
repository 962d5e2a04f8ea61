"""Rules for the arguments of every command."""

from collections import Counter
from pathlib import Path
from typing import Any

from typer.core import TyperCommand, TyperGroup, TyperOption

from fidsync.errors import ConfigurationError

# Parameters with these metavars take file names, which are bytes.
_FILE_NAME_METAVARS = {"DIR", "FILE", "PATH", "PATTERN", "URL"}


class CommandGroup(TyperGroup):
    def get_params(self, ctx: Any) -> list[Any]:
        return _hide_flag_types(super().get_params(ctx))


class StrictCommand(TyperCommand):
    def get_params(self, ctx: Any) -> list[Any]:
        return _hide_flag_types(super().get_params(ctx))

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        """Refuse a repeated option, whose last value would win, and text that is not UTF-8."""
        values, _, occurrences = self.make_parser(ctx).parse_args(list(args))
        for parameter, count in Counter[Any](occurrences).items():
            name = parameter.opts[0] if isinstance(parameter, TyperOption) else parameter.metavar
            if count > 1 and not _is_repeatable(parameter):
                raise ConfigurationError(f"option {name} is given {count} times; give it once")
            if not _takes_file_names(parameter):
                value = values.get(parameter.name)
                for item in value if isinstance(value, list | tuple) else [value]:
                    require_utf8(name, str(item))
        return super().parse_args(ctx, args)


def _hide_flag_types(parameters: list[Any]) -> list[Any]:
    for parameter in parameters:
        if isinstance(parameter, TyperOption) and parameter.is_flag:
            parameter.metavar = ""  # In place of `<bool>`, which suggests a value.
    return parameters


def _is_repeatable(option: TyperOption) -> bool:
    return option.multiple or (option.is_flag and not option.secondary_opts)


def _takes_file_names(parameter: Any) -> bool:
    return (
        parameter.type_descriptor.item_type is Path
        or (parameter.metavar or "").strip("[].") in _FILE_NAME_METAVARS
    )


def require_utf8(name: str, text: str) -> None:
    try:
        text.encode()
    except UnicodeEncodeError:
        raise ConfigurationError(f"{name} '{text}' is not valid UTF-8") from None
