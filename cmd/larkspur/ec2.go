package main

import (
	"errors"
	"fmt"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/provider/ec2"
)

// ec2Flags make a controller rent from EC2.
type ec2Flags struct {
	EC2Cluster         string        `name:"ec2-cluster" xor:"cloud" placeholder:"TAG" help:"Rent from EC2, and tag the instances with this. In it, {id} stands for the cluster's random name."`
	EC2Template        string        `name:"ec2-template" placeholder:"NAME" help:"The launch template."`
	EC2TemplateVersion string        `name:"ec2-template-version" default:"$$Default" placeholder:"N" help:"Its version. Default: the template's own default."`
	EC2Subnets         []string      `name:"ec2-subnets" placeholder:"[ZONE=]ID" help:"The subnets to launch in, at most one in each zone. A type with zones needs ZONE=ID. Default: the template's."`
	EC2LaunchBurst     int           `name:"ec2-launch-burst" default:"1000" placeholder:"N" help:"How many instances the account may launch at once. 0 means no limit. Default: 1000."`
	EC2LaunchRate      float64       `name:"ec2-launch-rate" default:"2" placeholder:"N" help:"How many it may launch each second after that. Default: 2."`
	EC2ListLag         time.Duration `name:"ec2-list-lag" default:"5m" placeholder:"TIME" help:"How long EC2 may take to list a launch. The budget rests on it, so lower it only for an emulator. Default: 5m."`
	EC2Queue           string        `name:"ec2-queue" placeholder:"URL" help:"The SQS queue of spot interruption notices."`
}

func (f *ec2Flags) check() error {
	onlyOne := (f.EC2Cluster == "") != (f.EC2Template == "")
	hasExtras := f.EC2Queue != "" || len(f.EC2Subnets) > 0
	if onlyOne || (f.EC2Cluster == "" && hasExtras) {
		return errors.New("renting from EC2 needs both --ec2-cluster and --ec2-template")
	}
	if f.EC2LaunchBurst < 0 || !(f.EC2LaunchRate > 0 && f.EC2LaunchRate <= catalog.MaxMachines) {
		return fmt.Errorf("--ec2-launch-burst must be 0 or more, and --ec2-launch-rate above 0 and at most %d", catalog.MaxMachines)
	}
	if f.EC2ListLag < 0 || f.EC2ListLag > time.Hour {
		return errors.New("--ec2-list-lag must be from 0s to 1h")
	}
	return nil
}

func (f *ec2Flags) ec2Options() ec2.Options {
	return ec2.Options{
		Cluster: f.EC2Cluster, Template: f.EC2Template, TemplateVersion: f.EC2TemplateVersion, Subnets: f.EC2Subnets, Queue: f.EC2Queue,
		Launches: provider.Limit{Burst: f.EC2LaunchBurst, PerSecond: f.EC2LaunchRate}, ListLag: f.EC2ListLag,
	}
}
