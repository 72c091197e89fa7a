"""Runs the `main` function of the module `bench.GROUP.commands.COMMAND`."""

import argparse
import importlib
import pkgutil
import sys

import bench

GROUPS = ("audit", "machines", "measure", "workloads")


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m bench", description=bench.__doc__)
    groups = parser.add_subparsers(dest="group", required=True)
    for group in GROUPS:
        description = importlib.import_module(f"bench.{group}").__doc__ or ""
        group_parser = groups.add_parser(
            group,
            help=description.partition("\n")[0],
            description=description,
            formatter_class=argparse.RawDescriptionHelpFormatter,
        )
        # Commands are listed without being imported, because some need packages that others do not.
        modules = pkgutil.iter_modules(importlib.import_module(f"bench.{group}.commands").__path__)
        names = [module.name.replace("_", "-") for module in modules]
        group_parser.add_argument("command", choices=names, help="each has its own --help")
    return parser


def main() -> None:
    parser = create_parser()
    arguments = parser.parse_args(sys.argv[1:3])
    module = importlib.import_module(f"bench.{arguments.group}.commands.{arguments.command.replace('-', '_')}")
    sys.argv[:3] = [f"{parser.prog} {arguments.group} {arguments.command}"]
    sys.exit(module.main())


if __name__ == "__main__":
    main()
